#!/usr/bin/env python3
"""The leader still reaches HDFS and the other two servers, but no resident worker and no executor.
A version must come within the 60 s that are promised after one daemon's fault. Needs root, nft and net_cls."""
from common import broken, verdict
from leaders_lib import LIMIT, PATIENCE, Cut, publish, servers
from network_lib import up

_, addresses = up("--workers", "3", "--every", "now", "--partitions", "4")
for name in "first", "calm":
    publish(name, addresses[0]) is not None or broken("no version without a fault")

leader, (_, other), _ = servers(addresses).items()
cut = Cut(*leader)
took = publish("cut", other)
cut.heal() or broken("no packet to a worker was dropped")
verdict(took is None or took > LIMIT,
        f"with the leader cut off from its workers, a version took {f'over {PATIENCE}' if took is None else took} s")
