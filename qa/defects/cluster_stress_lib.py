"""What the scripts on a cluster under stress share: pages for webindex, small disks, and a cluster of small JVMs on
this machine."""
import atexit
import json
import os
import random
import subprocess
import time
import urllib.error
import urllib.request

from common import SCRIPT, SMALL, attempt, broken, df

os.environ["DELTAFORGE_JAVA_OPTS"] = f"-Xmx512m {SMALL}"
began = time.time()


def say(*what):
    print(f"{time.time() - began:4.0f}s", *what, flush=True)


def sh(command):
    done = subprocess.run(command, shell=True, capture_output=True, text=True)
    if done.returncode:
        broken(command, done.stderr)
    return done.stdout


def disk(folder, mib):
    """Mounts a disk of that size."""
    sh(f"mount --mkdir -t tmpfs -o size={mib}m none {folder}")
    atexit.register(subprocess.run, ["umount", "-l", os.path.abspath(folder)], capture_output=True)


def fill(folder):
    """Fills the disk with one file, and returns its path."""
    subprocess.run(
        f"dd if=/dev/zero of={folder}/filler bs=1M count=1000; dd if=/dev/zero bs=1k count=2000 >> {folder}/filler",
        shell=True,
        capture_output=True,
    )
    return f"{folder}/filler"


def pages(count, seed=0):
    """Small pages with words and links, as JSON Lines of about 700 bytes each."""
    r = random.Random(seed)

    def url(i):
        return f"https://www.d{i % 997}.com/{i * 2654435761 % 2**32:x}"

    def html():
        return " ".join(
            [f"{r.getrandbits(24):x}" for _ in range(20)]
            + [f"<a href='{url(r.randrange(count))}'>{r.getrandbits(16):x}</a>" for _ in range(10)]
        )

    return "".join(json.dumps({"url": url(i), "html": html()}) + "\n" for i in range(count)).encode()


class Client:
    servers: list[str]

    def http(self, method, path, body=None, timeout=120):
        try:
            request = urllib.request.Request(self.servers[0] + path, body, method=method)
            return 200, json.loads(urllib.request.urlopen(request, timeout=timeout).read())
        except urllib.error.HTTPError as e:
            return e.code, json.loads(e.read()).get("detail", "")
        except OSError as e:
            return 0, str(e)

    def submit(self, name, body):
        for _ in range(5):
            status, answer = self.http("PUT", f"/v1/inputs/crawl/batches/{name}", body)
            if status == 200:
                return answer["input_version"]
            time.sleep(2)
        broken("the batch was not accepted", status, answer)

    def publishes(self, input_version, seconds):
        """Returns how long it took until that input version was published, or None."""
        start = time.time()
        while time.time() < start + seconds:
            status, answer = self.http("GET", "/v1/status", timeout=10)
            if status == 200 and answer["input_version"] >= input_version:
                return time.time() - start
            time.sleep(0.5)
        return None


class Server(Client):
    def __init__(self, store, port, *options, env=None):
        self.servers = [f"http://127.0.0.1:{port}"]
        with open(f"{store}.log", "a") as log:
            self.process = subprocess.Popen(
                [SCRIPT, "serve", store, "--port", str(port), *options], stdout=log, stderr=log, env=env
            )
        if self.publishes(0, 90) is None:
            broken("the server did not start", open(f"{store}.log").read()[-500:])

    def stop(self):
        self.process.terminate()
        self.process.wait()


class Cluster(Client):
    def __init__(self, folder, *options, server=""):
        self.folder = folder
        options += () if "--partitions" in options else ("--partitions", "12")
        up = df(
            "cluster",
            "up",
            folder,
            "--json",
            "--wait",
            "240",
            "--set",
            "spark.executor.memory=700m",
            "--jvm",
            f"server=-Xmx700m {SMALL} {server}",
            "--jvm",
            f"namenode=-Xmx400m {SMALL}",
            *options,
        )
        self.servers = json.loads(up)["servers"]

    def status(self):
        return json.loads(df("cluster", "status", self.folder, "--json"))

    def processes(self, role):
        return [it for it in self.status()["processes"] if it["role"] == role]

    def down(self):
        attempt("cluster", "down", self.folder)
