"""HTTP requests to any of a store's servers, for the scripts beside this one."""

import http.client
import json
import os
import time
from urllib.parse import urlsplit


class Servers:
    """Keeps one connection, and moves on to the next server when it fails. For one thread."""

    def __init__(self, urls, first, timeout_s):
        self.hosts = [urlsplit(url).netloc for url in urls.split(",")]
        self.current = first
        self.timeout_s = timeout_s
        self.connection = None
        self.retries = 0

    def ask(self, method, path, retry_for_s=3600):
        """Returns the JSON of the first good answer. The request must be safe to repeat."""
        headers = {"Authorization": "Bearer " + os.environ.get("DELTAFORGE_TOKEN", "")}
        deadline = time.time() + retry_for_s
        while time.time() < deadline:
            try:
                host = self.hosts[self.current % len(self.hosts)]
                self.connection = self.connection or http.client.HTTPConnection(host, timeout=self.timeout_s)
                self.connection.request(method, path, headers=headers)
                response = self.connection.getresponse()
                text = response.read()
                if response.status == 200:
                    return json.loads(text)
                if response.status < 500 and response.status != 429:
                    raise SystemExit(f"{method} {path}: {response.status} {text[:300]}")
            except (OSError, http.client.HTTPException):
                pass
            self.connection.close()
            self.connection = None
            self.current += 1
            self.retries += 1
            time.sleep(0.2)
        raise SystemExit(f"{method} {path}: no answer in {retry_for_s} s")
