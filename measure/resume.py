"""Stops a Spark stream and a Flink job, lets a table move on, and checks that both resume.

python -m measure.resume VERSIONS_MISSED
"""

import json
import os
import re
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

import pyarrow as pa

import firth
from dev_cluster import ROOT, DevCluster, clean_environment, dev_cluster, eventually
from spark import java_home, spark_session

TABLE = "fleet.events"
FLINK = ROOT / "measure" / "flink"


def follow_with_flink(cluster: DevCluster, rows: int) -> list[int]:
    """Runs the job from its last savepoint until all its runs together have so many rows."""
    libraries, output = cluster.directory / "flink.classpath", cluster.directory / "flink.out"
    savepoints = cluster.directory / "savepoints"
    goal = "org.apache.maven.plugins:maven-dependency-plugin:3.11.0:build-classpath"
    maven = ["./mvnw", "-q", "-B", "-f", str(FLINK), goal, f"-Dmdep.outputFile={libraries}"]
    subprocess.run(maven, cwd=ROOT, check=True)
    command = [f"{java_home()}/bin/java", "-cp", libraries.read_text(), str(FLINK / "Follow.java")]
    command += [f"{cluster.url}/iceberg", TABLE, savepoints.as_uri()]
    command += [p.as_uri() for p in sorted(savepoints.glob("*"), key=os.path.getmtime)[-1:]]
    environment = clean_environment() | cluster.environment()

    def printed() -> list[int]:
        return [int(n) for n in re.findall(r"^\+I\((\d+),", output.read_text(), re.M)]

    with (
        output.open("a") as out,
        subprocess.Popen(command, env=environment, stdin=subprocess.PIPE, stdout=out),
    ):
        eventually(lambda: len(printed()) >= rows or None, f"{rows} rows in Flink", 300)
    return printed()


def follow_with_spark(cluster: DevCluster, spark: Any) -> list[int]:
    out = str(cluster.directory / "spark.out")
    stream = spark.readStream.table(f"firth.{TABLE}").writeStream.trigger(once=True)
    stream.start(out, "json", checkpointLocation=f"{out}.checkpoint").awaitTermination()
    return [row.n for row in spark.read.json(out).collect()]


def write(cluster: DevCluster, stop: threading.Event) -> int:
    rows = 0
    with firth.Client(cluster.url) as client, client.writer(TABLE) as writer:
        while not stop.wait(0.1):
            writer.write([{"n": rows, "robot": f"robot-{rows % 7}"}])
            rows += 1
    return rows


def describe(cluster: DevCluster) -> None:
    _, load = cluster.request("GET", "/iceberg/v1/namespaces/fleet/tables/events")
    summaries = [snapshot["summary"] for snapshot in load["metadata"]["snapshots"]]
    joined = [s["operation"] for s in summaries if s.get("firth.synthetic") == "joined"]
    size = len(json.dumps(load, separators=(",", ":")))
    print(f"{len(summaries)} snapshots in {size} bytes; joined: {joined}")


def main(missed: int) -> None:
    with (
        tempfile.TemporaryDirectory() as folder,
        dev_cluster(Path(folder), 1, {"FIRTH_GRACE": "2m"}) as cluster,
        spark_session(cluster, {"header.Firth-Consumer": "spark"}) as spark,
        ThreadPoolExecutor(1) as pool,
    ):
        cluster.catalog().create_namespace("fleet")
        schema = pa.schema([("n", pa.int64()), ("robot", pa.string())])
        table = cluster.catalog().create_table(
            TABLE, schema, properties={"firth.bucket-key": "robot"}
        )
        stop = threading.Event()
        writing = pool.submit(write, cluster, stop)
        try:
            print(f"Flink stopped after {len(follow_with_flink(cluster, 600))} rows")
            print(f"Spark stopped after {len(follow_with_spark(cluster, spark))} rows")
            stopped_at = table.refresh().metadata.last_sequence_number
            while table.refresh().metadata.last_sequence_number < stopped_at + missed:
                time.sleep(5)
        finally:
            stop.set()
        rows = cluster.read(TABLE, writing.result()).num_rows
        describe(cluster)
        results = {
            "Spark": follow_with_spark(cluster, spark),
            "Flink": follow_with_flink(cluster, rows),
        }
        for engine, found in results.items():
            print(f"{engine} has {len(found)} of {rows} rows")
            assert sorted(found) == list(range(rows))


if __name__ == "__main__":
    main(int(sys.argv[1]))
