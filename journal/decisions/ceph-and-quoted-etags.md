# Ceph's gateway, which refuses quoted ETags

**Problem.** On Ceph 16.2.15 every node stopped at its probe. The gateway answers 412 to an `If-Match` whose ETag is in quotes, so no swap ever won.

| Option | Why, or why not |
|---|---|
| Never send quotes | HTTP requires them, and we cannot test Amazon S3 or R2 without |
| Recognise Ceph by its headers | A proxy may remove those, and other stores have the same fault |
| An option | Users would first meet a failed start |
| If no swap wins in the probe, repeat the whole probe without quotes | Chosen. It costs other stores nothing, and the bare form is tested as strictly as the quoted one. |

A node has two clients of the store, and the heartbeats' must be told too.

**Result.** Three nodes on a real gateway took a stream of writes with four keys, an import and a kill. The longest write waited 0.3 s, and the slowest row 1.9 s.
The probe does not test a conditional copy, as refusing to start for that would stop clusters that only stream.
