"""Writes numbered rows through a spool until it is killed, and prints each confirmed write."""

import sys
import time

import firth

url, table, folder, first, count, pause_ms = sys.argv[1:]
with firth.Client(url, give_up_after_s=2) as client:
    writer = client.spooled_writer(table, folder, name="r0", max_bytes=1 << 26)
    for seq in range(int(first), int(first) + int(count)):
        # Every seventh write has several keys, and every 97th does not fit the table.
        frame = seq if seq % 97 == 0 else bytes([seq % 256]) * (seq % 1000)
        robots = ["r0", "r1", "r2"] if seq % 7 == 0 else ["r0"]
        write_id = writer.write({"robot": robot, "seq": seq, "frame": frame} for robot in robots)
        print(f"{seq} {write_id}\n", end="", flush=True)
        time.sleep(int(pause_ms) / 1000)
    while writer.pending_bytes:
        time.sleep(0.05)
