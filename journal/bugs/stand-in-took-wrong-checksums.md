# The stand-in took a body that differed from its checksum

**Found by** reading 0.2.0 (K48), and then shown with boto3: a put with a wrong SHA-1, SHA-256 or CRC64NVME got 200.

**Cause.** `Body` compared only the two CRCs that it computes for the ETag, and `Content-MD5`.

**Fix.** It computes each of the other three when a header or `x-amz-trailer` names it. Firth's own requests name none, so they cost nothing more.

**Test.** `StatedChecksumsTest`, in which three cases failed before. A wrong value in a trailer is not tested.

**Left.** The checksum of a whole multipart upload is still not compared. The ETag is still two CRCs and a length: only a holder of the store's secret can put a colliding object, and that one can replace any object anyway.
