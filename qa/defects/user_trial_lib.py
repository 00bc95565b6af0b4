"""What these scripts share: a job that copies its input, a server, and PostgreSQL."""
import contextlib
import glob
import os
import subprocess
import time
import urllib.request
from collections.abc import Iterator

from common import SCRIPT, WORK, broken, build, df, rows, write

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:ActiveProcessorCount=2 -XX:TieredStopAtLevel=1"
os.environ["XDG_STATE_HOME"] = f"{WORK}/notes"
POSTGRES = "jdbc:postgresql://127.0.0.1/postgres?user=test"


def copy_job(fields: str = "String k, String v", jar: str = "job.jar") -> str:
    """The job `Copy` publishes its input as the table `t`. Both have the key `k`."""
    return build(
        "Copy",
        (
            f"record R({fields}) {{}} public void define(Pipeline p) {{"
            'p.output("t", p.input(Input.of("r", R.class, "k")), "k"); }'
        ),
        jar,
    )


def init(store: str, jar: str = "job.jar") -> str:
    df("init", store, "--pipeline", "Copy", "--jar", jar, "--partitions", "4")
    return store


def publish(store: str, **values: str) -> None:
    df("submit", store, write("batch.jsonl", [{"k": k, "v": v} for k, v in values.items()]))
    df("run", store)


def table(target: str) -> dict[str, str]:
    return {row["k"]: row["v"] for row in rows(target, "t")}


def drop(path: str, **values: str) -> None:
    """Writes a file under a hidden name, and then renames it, as the guide advises."""
    os.rename(write(f"{os.path.dirname(path)}/.new", [{"k": k, "v": v} for k, v in values.items()]), path)


def as_user(user: str, *command: str) -> subprocess.CompletedProcess[str]:
    os.chmod(WORK, 0o777)
    return subprocess.run(
        ["setpriv", f"--reuid={user}", "--regid=nogroup", "--clear-groups", *command],
        capture_output=True,
        text=True,
        stdin=subprocess.DEVNULL,
        env=dict(os.environ, HOME=WORK),
    )


def df_as_nobody(*args: str) -> str:
    done = as_user("nobody", SCRIPT, *args)
    if done.returncode:
        broken(args, done.stderr)
    return done.stdout


@contextlib.contextmanager
def serving(store: str) -> Iterator[str]:
    url = "http://127.0.0.1:8080"
    with open("server.log", "w") as log:
        server = subprocess.Popen([SCRIPT, "serve", store, "--port", "8080", "--every", "now"], stdout=log, stderr=log)
    try:
        for _ in range(300):
            with contextlib.suppress(OSError):
                urllib.request.urlopen(f"{url}/v1/status", timeout=10).close()
                break
            time.sleep(0.2)
        else:
            broken("the server did not start")
        yield url
    finally:
        server.terminate()
        server.wait(60)


@contextlib.contextmanager
def postgres() -> Iterator[None]:
    found = sorted(glob.glob("/usr/lib/postgresql/*/bin"))
    if not found:
        broken("PostgreSQL is not installed")
    os.environ["PATH"] = f"{found[-1]}:{os.environ['PATH']}"
    for command in (
        ["initdb", "-D", "pg", "-U", "test", "-A", "trust", "-E", "UTF8", "--no-locale", "--no-sync"],
        ["pg_ctl", "-D", "pg", "-l", "pg/log", "-o", "-h 127.0.0.1 -k '' -c fsync=off", "start"],
    ):
        done = as_user("postgres", *command)
        if done.returncode:
            broken(command, done.stderr)
    try:
        yield
    finally:
        as_user("postgres", "pg_ctl", "-D", "pg", "-m", "immediate", "stop")


def sql(text: str) -> list[str]:
    done = subprocess.run(
        ["psql", "-h", "127.0.0.1", "-U", "test", "-d", "postgres", "-Atqc", text], capture_output=True, text=True
    )
    if done.returncode:
        broken(text, done.stderr)
    return done.stdout.splitlines()
