#!/usr/bin/env python3
"""`rowsAtLeast` "is never older than one that this client has been told of". But only `status`, `run` and `rows`
count as telling. Here one server publishes, and a client of another learns of each version from `history` or
`inputRecord`, and then reads. The control learns of it from `status`."""
import subprocess
from common import broken, verdict
from reading_and_clients_lib import Server, init, java_program

init("store")
leader = Server("store", "--every", "off").started()
leader.publish([dict(id=id, text="") for id in range(100)])
other = Server("store", "--every", "off").started()
program = java_program(
    """
  Client writer = Client.connect(args[0]), reader = Client.connect(args[1]);
  for (String way : List.of("status", "history", "inputRecord")) {
    int older = 0;
    for (int n = 0; n < 30; n++) {
      reader.rowsAtLeast(0, Query.of("items", "1"));
      writer.submit(NewBatch.of("items"), ("{\\"id\\": 1, \\"text\\": \\"" + way + n + "\\"}").getBytes());
      writer.run("auto");
      long told = way.equals("status") ? reader.status().version()
          : way.equals("history") ? reader.history(1).at("/versions/0/version").asLong()
          : reader.inputRecord(Query.of("items", "1")).version();
      older += reader.rowsAtLeast(0, Query.of("items", "1")).version() < told ? 1 : 0;
    }
    System.out.println(way + " " + older);
  }"""
)
done = subprocess.run([*program, leader.url, other.url], capture_output=True, text=True, timeout=150)
older = {way: int(count) for way, count in map(str.split, done.stdout.splitlines())}
if done.returncode or older["status"]:
    broken("the control", done)
verdict(
    any(older.values()), f"of 30 reads after each call, so many were of an older version than the call gave: {older}"
)
