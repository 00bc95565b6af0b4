#!/usr/bin/env python3
"""With `bin` a link to `prod/bin`, HADOOP_CONF_DIR=bin/../conf is `prod/conf`. Hadoop strikes out `..` as text and reads `./conf`, so the command goes to
that cluster. Each NameNode here is a socket that notes a caller. The control has a path without the link."""
from common import *
import socket, select

os.environ["DELTAFORGE_JAVA_OPTS"] = "-Xmx1g -XX:ActiveProcessorCount=2"
os.makedirs("prod/bin")
os.symlink("prod/bin", "bin")
clusters = {}
for folder in ("prod/conf", "conf"):
    listener = socket.create_server(("127.0.0.1", 0))
    clusters[listener] = folder
    os.mkdir(folder)
    with open(f"{folder}/core-site.xml", "w") as out:
        out.write(f"<configuration><property><name>fs.defaultFS</name><value>hdfs://127.0.0.1:{listener.getsockname()[1]}</value></property></configuration>")


def called(folder):
    command = subprocess.Popen([SCRIPT, "status", "hdfs:///store"], env={**os.environ, "HADOOP_CONF_DIR": f"{WORK}/{folder}"})
    ready = select.select(list(clusters), [], [], 120)[0]
    command.kill()
    command.wait()
    for listener in ready:
        listener.accept()[0].close()
    return [clusters[listener] for listener in ready]


if called("prod/bin/../conf") != ["prod/conf"]:
    broken("the control failed")
found = called("bin/../conf")
verdict(found != ["prod/conf"], f"the command called the cluster of {found}")
