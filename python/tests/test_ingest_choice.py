"""Which ingest process gets an upload. Stand-ins play the server and the processes."""
import collections
import json
import os
import threading
import unittest
from concurrent.futures import ThreadPoolExecutor
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from typing import Callable
from unittest import mock

from deltaforge import Client

LARGE = [{"id": "a", "text": os.urandom(100_000).hex()}]


class IngestChoiceTest(unittest.TestCase):
    def setUp(self) -> None:
        self.receivers: list[str] = []
        self.whole_lines: list[bool] = []
        self.listed: list[str] = []
        self.now = 0.0
        self.patch("_own_names", lambda: {"localhost"})
        self.patch("time", mock.Mock(monotonic=lambda: self.now))
        self.patch("random", mock.Mock(choices=lambda urls, k: urls[:k]))
        self.client = Client(self.start("server"))
        self.addCleanup(self.client.__exit__)

    def patch(self, name: str, value: object) -> None:
        patch = mock.patch(f"deltaforge._client.{name}", value)
        patch.start()
        self.addCleanup(patch.stop)

    def start(self, name: str, host: str = "127.0.0.1", accepts: Callable[[], bool] = lambda: True) -> str:
        test = self

        class Handler(BaseHTTPRequestHandler):
            def do_GET(self) -> None:
                self.answer({"urls": test.listed, "store": "s"})

            def do_PUT(self) -> None:
                self.rfile.read(int(self.headers["Content-Length"]))
                test.receivers.append(name)
                test.whole_lines.append("DeltaForge-Whole-Lines" in self.headers)
                if accepts():
                    self.answer({"input_version": 1})

            def answer(self, content: object) -> None:
                body = json.dumps(content).encode()
                self.send_response_only(200)
                self.send_header("Content-Type", "application/json")
                self.send_header("Content-Length", str(len(body)))
                self.end_headers()
                self.wfile.write(body)

        server = ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        threading.Thread(target=server.serve_forever, args=(0.01,), daemon=True).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"http://{host}:{server.server_port}"

    def test_a_slow_process_loses_to_a_quick_one(self) -> None:
        def slowly() -> bool:
            self.now += 1
            return True

        self.listed += [self.start("slow", accepts=slowly), self.start("quick")]
        for _ in range(3):
            self.client.submit(LARGE)

        self.assertEqual(self.receivers, ["slow", "quick", "quick"])

    def test_the_local_process_takes_four_uploads_at_once(self) -> None:
        all_arrived = threading.Barrier(6, timeout=60)
        for name, host in (("far", "127.0.0.1"), ("local", "localhost")):
            self.listed.append(self.start(name, host, lambda: all_arrived.wait() >= 0))
        for _ in range(2):
            with ThreadPoolExecutor(6) as threads:
                list(threads.map(self.client.submit, [LARGE] * 6))

        self.assertEqual(collections.Counter(self.receivers), {"local": 8, "far": 4})

    def test_the_server_stands_in_for_a_process_that_fails(self) -> None:
        self.listed.append(self.start("broken", "localhost", lambda: False))
        for _ in range(2):
            self.client.submit(LARGE)

        self.assertEqual(self.receivers, ["broken", "server", "server"])
        self.assertEqual(self.whole_lines, [False, True, False])
