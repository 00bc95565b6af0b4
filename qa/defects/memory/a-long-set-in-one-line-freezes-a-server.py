#!/usr/bin/env python3
"""One sound line of 56 MB, under an eighth of a heap of 512 MB, gives a Set<Long> 28 million elements. Sorting them takes an object for each, uncharged,
so the heap fills and the server stands still. The control sends the same numbers in a field that is not declared."""
from common import *
import re, socket, struct, threading, time, urllib.error, urllib.request
from heap_lib import ask, exhausted, serve
build("S", 'record Post(String id, Optional<Set<Long>> seen) {} public void define(Pipeline p) { p.output("posts", p.input(Input.of("posts", Post.class, "id")), "id"); }', "s.jar")
df("init", "sets", "--pipeline", "S", "--jar", "s.jar")
server, url = serve("sets", heap="-Xmx512m")


def trial(field):
    answer, longest = [], 0
    body = b'{"id":"a","%s":[' % field.encode() + b"1,0," * 14_000_000 + b"0]}\n"
    sender = threading.Thread(target=lambda: answer.append(ask(f"{url}/v1/inputs/posts/batches/{field}", body, "PUT", 90)[0]))
    sender.start()
    while sender.is_alive():
        asked = time.monotonic()
        ask(url + "/healthz", timeout=30)
        longest = max(longest, time.monotonic() - asked)
        time.sleep(0.1)
    return answer[0] not in (200, 400) or exhausted(server), f"{field}: got {answer[0]}; heap exhausted: {exhausted(server)}; /healthz waited up to {longest:.1f} s"


bad, told = trial("undeclared")
print(told, flush=True)
if bad:
    broken("the control failed")
verdict(*trial("seen"))
