"""What the scripts on the engine's core share."""
import json
import os
import subprocess

from common import SCRIPT, broken, write


def command(*args, release=SCRIPT, java="-Xmx1g"):
    """Runs a command of this or another release on two cores. Its `stderr` loses the lines of progress."""
    done = subprocess.run(
        [release, *args],
        env=dict(os.environ, DELTAFORGE_JAVA_OPTS=f"{java} -XX:ActiveProcessorCount=2"),
        capture_output=True,
        text=True,
    )
    done.stderr = " ".join(line for line in done.stderr.splitlines() if line.startswith("deltaforge:")) or done.stderr
    return done


def must(*args, **options):
    done = command(*args, **options)
    if done.returncode:
        broken(args, done.stderr)
    return done.stdout


def run(store, tables, *flags, release=SCRIPT, java="-Xmx1g"):
    """Returns each table's rows in order after a run, or the run's failure as a string."""
    done = command("run", store, *flags, release=release, java=java)
    if done.returncode:
        return done.stderr
    return {
        table: sorted(map(json.loads, must("get", store, table, release=release).splitlines()), key=json.dumps)
        for table in tables
    }


def publish(store, job, records, tables, *flags, release=SCRIPT, java="-Xmx1g"):
    """Makes a store for a class in job.jar, submits one batch, and returns what `run` does."""
    must("init", store, "--pipeline", job, "--jar", "job.jar", "--partitions", "4", *flags, release=release)
    must("submit", store, write(f"{store}.jsonl", records), release=release)
    return run(store, tables, release=release, java=java)


def previous_release():
    return os.environ.get("DELTAFORGE_0_2") or broken("DELTAFORGE_0_2 is not set")
