#!/usr/bin/env python3
"""A container's user often has no entry in /etc/passwd, and Java's user.home is then "?". JNA makes ./?/.cache/JNA/temp in the current folder. If that is the batch's own,
the sound batch is refused as "changed while it was read". The control submits from another folder. Needs root and setpriv."""
from common import *

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx512m -XX:TieredStopAtLevel=1"
os.environ.pop("XDG_CACHE_HOME", None)
if os.getuid() or not shutil.which("setpriv"):
    broken("needs root and setpriv")
HOME = os.path.dirname(SCRIPT)
shutil.copytree(HOME if os.path.isdir(f"{HOME}/lib") else f"{HOME}/dist/target/deltaforge", "product")
df("init", "store", "--pipeline", "webindex", "--partitions", "1")
for name in ("control", "day"):
    write(f"store/inbox/{name}/a.jsonl", [dict(url=f"http://{name}.example.com/", html="text")])
subprocess.run(["chown", "-R", "54321:54321", WORK], check=True)

def submit(name, cwd):
    return subprocess.run(["setpriv", "--reuid", "54321", "--regid", "54321", "--clear-groups", f"{WORK}/product/deltaforge", "submit", f"{WORK}/store", f"{WORK}/store/inbox/{name}"],
                          cwd=cwd, capture_output=True, text=True)

if (done := submit("control", WORK)).returncode:
    broken("the control", done.stderr)
done = submit("day", "store/inbox/day")
verdict(done.returncode or os.path.exists("?"), f"a folder '?' was made: {os.path.exists('?')}; the sound batch exits with {done.returncode}: {done.stderr.strip().splitlines()[-1]}")
