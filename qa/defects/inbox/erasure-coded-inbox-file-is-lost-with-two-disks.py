#!/usr/bin/env python3
"""An inbox file is taken over in place if each of its blocks has three locations. For an erasure-coded file those are different cells, and not three copies.
Under XOR-2-1 (or RS-3-2 written while a DataNode is down) the acknowledged batch does not survive the loss of two workers' disks, and every later run fails.
The control is the same file, replicated, and the loss of two of its disks. About 3 minutes."""
from common import *
import http.client, signal, time, urllib.parse
from network_lib import call, daemons, up


def hdfs(method, path, body=None):
    active = next(d for d in daemons().values() if d["role"] == "namenode" and d["state"] == "active")
    status, text = call(f"127.0.0.1:{active['ports']['http']}", method, f"/webhdfs/v1{path}&user.name=deltaforge")
    if status == 307:
        url = urllib.parse.urlsplit(text)
        status, text = call(url.netloc, method, f"{url.path}?{url.query}", body)
    if status not in (200, 201):
        broken(path, status, text)
    return text


def trial(n, policy):
    """Has a batch accepted from the inbox, and empties two disks that hold its file. Returns the run's error, if any."""
    folder = f"/store/inbox/day{n}"
    hdfs("PUT", f"{folder}?op=MKDIRS")
    if policy:
        hdfs("PUT", f"/?op=ENABLEECPOLICY&ecpolicy={policy}")
        hdfs("PUT", f"{folder}?op=SETECPOLICY&ecpolicy={policy}")
    hdfs("PUT", f"{folder}/part.jsonl?op=CREATE", "".join(json.dumps(dict(url=f"http://site{n}-{i}.com/", html="text " * 2000)) + "\n" for i in range(300)))
    holders = json.loads(hdfs("GET", f"{folder}/part.jsonl?op=GETFILEBLOCKLOCATIONS"))["BlockLocations"]["BlockLocation"][0]["names"]
    print("submit:", df("submit", "http://" + SERVERS[0], f"{STORE}/inbox/day{n}").strip(), flush=True)
    victims = [d for d in daemons().values() if d["role"] == "datanode" and any(h.endswith(f":{d['ports']['data']}") for h in holders[:2])]
    if len(victims) != 2:
        broken("holders", holders)
    for victim in victims:
        os.kill(victim["pid"], signal.SIGKILL)
    time.sleep(1)
    for victim in victims:
        shutil.rmtree(victim["folder"])
    # The erasure-coded original is really lost, and makes the cluster unhealthy until clean-up deletes it.
    started = attempt("cluster", "up", "c", "--wait", "60" if policy else "240")
    if started.returncode and not (policy and "-day2/part.jsonl. Bring" in started.stderr):
        broken(started.stderr)
    for _ in range(3):
        status, text = call(SERVERS[0], "POST", "/v1/runs", timeout=150)
        if status == 200:
            break
        time.sleep(5)
    print(f"{policy or 'replicated'}: run {status} {'' if status == 200 else text[:500]}", flush=True)
    return None if status == 200 and len(rows(STORE, "domains")) == 300 * n else text


STORE, SERVERS = up("--workers", "1", "--every", "off", "--partitions", "2")
if trial(1, None):
    broken("the control failed")
time.sleep(8)
if not until(lambda: json.loads(df("cluster", "status", "c", "--json"))["blocks_short_of_replicas"] == 0, 120):
    broken("HDFS did not recover")
failure = trial(2, "XOR-2-1-1024k")
if not failure and not until(lambda: json.loads(df("cluster", "status", "c", "--json"))["healthy"], 120):
    verdict(True, "the batch is published, but its lost original keeps the cluster unhealthy")
verdict(failure, f"an acknowledged batch is lost with two disks: {failure[:300]}" if failure else "the batch was published")
