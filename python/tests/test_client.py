"""Runs the client against real servers. DELTAFORGE names the command."""
import collections
import decimal
import gzip
import json
import os
import resource
import signal
import subprocess
import tempfile
import unittest
import unittest.mock
from pathlib import Path
from typing import IO

from deltaforge import Client, DeltaForgeError, Position
from deltaforge._servers import NoVerdict, Request

COMMAND = os.environ["DELTAFORGE"]


class ClientTest(unittest.TestCase):
    def setUp(self) -> None:
        folder = tempfile.TemporaryDirectory()
        self.addCleanup(folder.cleanup)
        self.folder = Path(folder.name)
        self.store = str(self.folder / "store")
        self.processes: list[subprocess.Popen[bytes]] = []

    def start(self, command: str, *options: str) -> str:
        process = subprocess.Popen(
            [COMMAND, command, self.store, "--port", "0", "--json", *options], stdout=subprocess.PIPE)
        self.processes.append(process)
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        assert process.stdout
        return str(json.loads(process.stdout.readline())["url"])

    def connect(self, *schedules: str, job: str = "wordcount") -> Client:
        subprocess.run([COMMAND, "init", self.store, "--pipeline", job], check=True, capture_output=True)
        self.urls = [self.start("serve", "--every", every) for every in schedules]
        client = Client(",".join(self.urls))
        self.addCleanup(client.__exit__)
        return client

    def test_reads_followers_and_arrow_have_the_rows_of_an_export(self) -> None:
        client = self.connect("now")
        self.start("ingest", "--servers", self.urls[0])
        file = self.folder / "é.jsonl.gz"
        lines = [json.dumps({"id": str(n), "text": f"all {os.urandom(24).hex()}"}) for n in range(3000)]
        file.write_bytes(gzip.compress("\n".join(lines).encode()))

        copy: collections.Counter[tuple[str, int]] = collections.Counter()
        steps = client.follow("words", consumer="copy")
        for is_first in (True, False):
            batch = client.submit(file if is_first else [{"id": "1", "deleted": True}, {"id": "a", "text": "é"}])
            version = client.wait_for(batch["input_version"])
            step = next(steps)
            self.assertEqual(step.position.version, version)
            for change in step.changes["words"]:
                copy[change["row"]["word"], change["row"]["count"]] += 1 if change["op"] == "+" else -1

        subprocess.run([COMMAND, "export", self.store, "--out", self.folder / "out"], check=True, capture_output=True)
        rows = [json.loads(it) for part in self.folder.glob("out/words/*") for it in part.read_bytes().splitlines()]
        expected = sorted((row["word"], row["count"]) for row in rows)
        self.assertGreater(len(expected), 1000)
        self.assertEqual(sorted(copy.elements()), expected)
        for found in (client.get("words").rows, client.arrow("words").to_pylist()):
            self.assertEqual(sorted((row["word"], row["count"]) for row in found), expected)
        self.assertEqual(client.get("words", "all", at_least=0).rows, [{"word": "all", "count": 2999}])
        self.assertEqual(client.get("words", "all", version=1).rows, [{"word": "all", "count": 3000}])

    def test_arrow_does_without_a_pin(self) -> None:
        client = self.connect("now")
        client.wait_for(client.submit([{"id": "a", "text": "word"}])["input_version"])
        server = client._servers.servers[0]
        send = server.send

        def refuse_pins(request: Request, into: IO[bytes], patience: float) -> object:
            if request.target.endswith("/pins"):
                raise NoVerdict("the disk is full")
            return send(request, into, patience)

        with unittest.mock.patch.object(server, "send", refuse_pins):
            self.assertEqual(client.arrow("words").to_pylist(), [{"word": "word", "count": 1}])

    def test_a_file_that_changes_during_its_upload_is_not_accepted(self) -> None:
        client = self.connect("off")
        file = self.folder / "a.csv"
        file.write_text("id,text\na,cut")
        upload = client._upload

        def change_first(request: Request) -> object:
            file.write_text(text)
            return upload(request)

        with unittest.mock.patch.object(client, "_upload", change_first):
            for text in ("id,text\na,cut short", ""):
                self.assertRaisesRegex(DeltaForgeError, "changed while", client.submit, file)
        file.write_text("id,text\na,whole")
        self.assertEqual(client.submit(file)["input_version"], 1)

    def test_a_files_path_may_leave_a_symbolic_link(self) -> None:
        (self.folder / "releases/1").mkdir(parents=True)
        (self.folder / "current").symlink_to("releases/1")
        (self.folder / "releases/a.csv").write_text("id,text\na,word")

        self.assertEqual(self.connect("off").submit(self.folder / "current/../a.csv")["input_version"], 1)

    def test_a_batch_may_have_more_files_than_can_be_open(self) -> None:
        client = self.connect("off")
        files = [self.folder / f"{n}.csv" for n in range(80)]
        for n, file in enumerate(files):
            file.write_text(f"id,text\n{n},word")
        limits = resource.getrlimit(resource.RLIMIT_NOFILE)
        self.addCleanup(resource.setrlimit, resource.RLIMIT_NOFILE, limits)
        resource.setrlimit(resource.RLIMIT_NOFILE, (64, limits[1]))

        client.submit_files(files)

        client.run()
        self.assertEqual(client.get("words", "word").rows, [{"word": "word", "count": 80}])

    @unittest.skipUnless(os.path.exists("/proc/self/fd"), "only Linux shows writers")
    def test_a_file_is_not_sent_until_its_writer_closes_it(self) -> None:
        client = self.connect("off")
        with open(self.folder / "a.csv", "w") as writer:
            print("id,text\na,cut", file=writer, flush=True)
            self.assertRaisesRegex(DeltaForgeError, "still open", client.submit, writer.name)
            os.link(writer.name, self.folder / "b.csv")
            self.assertRaisesRegex(DeltaForgeError, "still open", client.submit, self.folder / "b.csv")
        with unittest.mock.patch("glob.iglob", side_effect=AssertionError("a closed file needs no search")):
            self.assertEqual(client.submit(writer.name)["input_version"], 1)

    def test_a_batch_counts_once_though_servers_freeze_and_die(self) -> None:
        client = self.connect("off", "off", "off")
        client.status()
        self.processes[0].send_signal(signal.SIGSTOP)
        self.processes[1].kill()

        client.submit({"id": name, "text": "old"} for name in "ab")
        client.submit([{"id": "a", "text": "new"}])
        self.processes[0].send_signal(signal.SIGCONT)
        self.processes[2].kill()
        self.assertEqual(client.run()["input_version"], 2)
        self.assertEqual(client.get("words", "old").rows, [{"word": "old", "count": 1}])

    def test_several_inputs_are_one_batch_and_decimals_stay_exact(self) -> None:
        client = self.connect("now", job="orders")
        amount = decimal.Decimal("123456789012.10")
        batch = client.submit_all({
            "customers": [{"id": "c", "name": "Ada", "country": "NO"}],
            "orders": [{"id": "o", "customer": "c", "amount": amount}]})

        self.assertEqual(client.wait_for(batch["input_version"]), 1)
        self.assertEqual(client.get("accounts", "c").rows[0]["revenue"], amount)
        steps = client.follow("accounts", "countries", upserts=True)
        step = next(steps)
        self.assertEqual([it["op"] for changes in step.changes.values() for it in changes], ["upsert", "upsert"])

    def test_several_files_are_one_batch_whether_sent_together_or_staged(self) -> None:
        client = self.connect("now")
        files = [self.folder / f"{n}.jsonl" for n in range(3)]
        for n, file in enumerate(files):
            file.write_text(json.dumps({"id": str(min(n, 1)), "text": "abc"[n]}))

        client.wait_for(client.submit_files(files, id="three")["input_version"])

        self.assertEqual([row["word"] for row in client.get("words").rows], ["a", "c"])
        with unittest.mock.patch("deltaforge._client.MOST_FILES_TOGETHER", 1):
            self.assertTrue(client.submit_files(files, id="three")["duplicate"])

    def test_a_partition_folder_gives_its_value(self) -> None:
        client = self.connect("now")
        file = self.folder / "text=tea" / "part.csv"
        file.parent.mkdir()
        file.write_text("id\na\nb\n")
        client.wait_for(client.submit(file)["input_version"])
        self.assertEqual(client.get("words").rows, [{"word": "tea", "count": 2}])

    def test_refusals_have_the_servers_code(self) -> None:
        client = self.connect("off")
        client.submit([{"id": "a", "text": "x"}], id="a/b")
        self.assertTrue(client.submit([{"id": "a", "text": "x"}], id="a/b")["duplicate"])
        self.assertRaises(TimeoutError, client.wait_for, 1, timeout_seconds=0)
        self.assertRaises(TypeError, client.submit, {"id": "a", "text": "x"})
        client.run()
        client.submit([{"id": "b", "text": "x"}])
        client.run()

        with self.assertRaises(DeltaForgeError) as reused:
            client.submit([{"id": "a", "text": "y"}], id="a/b")
        with self.assertRaisesRegex(DeltaForgeError, "text") as bad:
            client.submit([{"id": "a"}])
        with self.assertRaises(DeltaForgeError) as foreign:
            next(client.follow("words", since=Position(1, "another")))
        self.assertEqual([it.exception.code for it in (reused, bad, foreign)], ["ID_REUSED", "BAD_INPUT", "EXPIRED"])
