import contextlib
import dataclasses
import functools
import gzip
import io
import json
import os
import random
import re
import shutil
import socket
import ssl
import tempfile
import threading
import time
import urllib.parse
import uuid
from collections.abc import Iterable, Iterator, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from typing import IO, Any, NamedTuple, Union, cast

from ._files import UnchangingFile, check_no_table_log_above
from ._lines import Place, Row, has_float_at, line_of, parse, text_of
from ._servers import DeltaForgeError, Failover, NoVerdict, Request, Server

Content = Union[str, "os.PathLike[str]", Iterable[Mapping[str, Any]]]

MOST_BYTES_IN_MEMORY = 8 << 20
LARGE_UPLOAD_BYTES = 64 << 10
FILES_THAT_ALWAYS_FIT = 1000
INGEST_LIST_SECONDS = 10
# So many at once go to the ingest process on the client's own machine, if there is one.
MOST_LOCAL_UPLOADS = 4
ROWS_IN_A_SPLIT = 250_000
MOST_FILES_TOGETHER = 64
MOST_BYTES_TOGETHER = 16 << 20
MOST_BYTES_FOR_ONE_PROCESS = 512 << 10
LONGEST_TARGET = 4000
MOST_STAGINGS = 3
# How servers of all releases refuse receipts that have become obsolete.
STAGE_AGAIN = "Send its files again"
# In an optional field of a key, such a text takes one more pair of quotes.
NULL_WORD = re.compile(r'("*)null\1')


class Position(NamedTuple):
    """A version, with the id that tells it from the same number in another history."""
    version: int = 0
    version_id: str | None = None


class Page(NamedTuple):
    """Rows, all of one version."""
    position: Position
    rows: list[Row]


class Step(NamedTuple):
    """The changes that lead to `position`, by table. They can be read once, until the next step is taken."""
    position: Position
    changes: dict[str, Iterator[Row]]


class Client:
    """Talks to the servers of one store, and fails over among them. Threads may share it, but forks may not."""

    def __init__(
        self,
        urls: str | Sequence[str],
        token: str | None = None,
        retry_seconds: float = 120,
        tls: ssl.SSLContext | None = None,
    ) -> None:
        """Takes URLs, perhaps joined by commas. The token is by default that in DELTAFORGE_TOKEN."""
        self._token = token or os.environ.get("DELTAFORGE_TOKEN")
        self._tls = tls
        each = urls.split(",") if isinstance(urls, str) else urls or [""]
        self._servers = Failover([Server(url, self._token, tls) for url in each], retry_seconds)
        self._ingest: Row = {"urls": []}
        self._ingest_due = 0.0
        self._seconds: dict[str, float] = {}
        self._local_uploads = threading.Semaphore(MOST_LOCAL_UPLOADS)
        self._highest_seen = 0
        self._highest_seen_lock = threading.Lock()

    def __enter__(self) -> "Client":
        return self

    def __exit__(self, *failure: object) -> None:
        for server in self._servers.servers:
            server.close()

    def submit(
        self,
        content: Content,
        *,
        input: str = "-",
        id: str | None = None,
        snapshot: bool = False,
        confirm: bool = False,
        reset_order: bool = False,
        skip_revisits: bool = False,
        exact: bool = False,
        ignore_table_log: bool = False,
    ) -> Row:
        """Sends records, or the file at a path, as one batch. Returns its `input_version`, among other things.

        A file of a Delta Lake, Hudi or Iceberg table may be dead, and is refused without `ignore_table_log`.
        With `exact`, a record is stored even if it differs from the kept one only in noise, as to redact that.
        """
        with self._opened(content, input, ignore_table_log) as (body, name):
            target = _target(
                "inputs", input, "batches", uuid.uuid4().hex if id is None else id,
                name=name, snapshot=snapshot, confirm=confirm, reset_order=reset_order, skip_revisits=skip_revisits)
            headers = {"DeltaForge-Exact": "true"} if exact else {}
            return self._upload(Request("PUT", target, "input_version", body, headers))

    def submit_files(
        self,
        paths: Sequence["str | os.PathLike[str]"],
        *,
        input: str = "-",
        id: str | None = None,
        ignore_table_log: bool = False,
    ) -> Row:
        """Sends the changes in several files as one batch, in which a later file's line wins."""
        id = uuid.uuid4().hex if id is None else id
        with contextlib.closing(contextlib.ExitStack()) as stack:
            files = [(input, *stack.enter_context(self._opened(path, input, ignore_table_log))) for path in paths]
            sizes = tuple(body.seek(0, io.SEEK_END) for _, body, _ in files)
            target = _target("inputs", input, "batches", id, "files", name=tuple(it[2] for it in files), bytes=sizes)
            # More is parsed sooner by several ingest processes than by one.
            fits = sum(sizes) <= MOST_BYTES_FOR_ONE_PROCESS or (
                sum(sizes) <= MOST_BYTES_TOGETHER and not self._ingest_processes()["urls"])
            if not (fits and 0 < len(files) <= MOST_FILES_TOGETHER and len(target) <= LONGEST_TARGET):
                return self._stage_and_accept(files, id, _target("inputs", input, "batches", id))
            together = io.BytesIO()
            for _, body, _ in files:
                body.seek(0)
                shutil.copyfileobj(body, together)
            return self._upload(Request("PUT", target, "input_version", together))

    def submit_all(
        self, contents: Mapping[str, Content], *, id: str | None = None, ignore_table_log: bool = False
    ) -> Row:
        """Sends changes of several inputs as one batch, so that no version has only some of them."""
        id = uuid.uuid4().hex if id is None else id
        with contextlib.closing(contextlib.ExitStack()) as stack:
            files = [
                (input, *stack.enter_context(self._opened(content, input, ignore_table_log)))
                for input, content in contents.items()]
            return self._stage_and_accept(files, id, _target("batches", id))

    def run(self, mode: str = "auto") -> Row:
        """Returns the report of a run, once all batches accepted so far are published."""
        return self._ask(Request("POST", _target("runs", mode=mode), "version"))

    def status(self, after: int | None = None) -> Row:
        """With `after`, it first waits up to ten seconds for a later version than that."""
        return self._ask(Request("GET", _target("status", after=after), "accepted"))

    def wait_for(self, input_version: int, timeout_seconds: float | None = None) -> int:
        """Returns a version that has a batch, or raises TimeoutError. It starts no run."""
        started = time.monotonic()
        status = self.status()
        while status["input_version"] < input_version:
            if status["accepted"] < input_version:
                raise DeltaForgeError("NOT_FOUND", f"This store has accepted only {status['accepted']} batches.")
            if timeout_seconds is not None and time.monotonic() - started >= timeout_seconds:
                raise TimeoutError(f"Batch {input_version} is still pending. The status is {status}")
            status = self.status(after=status["version"])
        return int(status["version"])

    def get(self, table: str, *key: object, version: int | None = None, at_least: int | None = None) -> Page:
        """Returns all rows under a key or its leading fields, by default of the latest version.

        `at_least` is faster. It takes any recent version from that one on, and none older than this client has seen.
        """
        least = None if at_least is None else max(at_least, self._highest_seen)
        texts = tuple(map(text_of, key))
        page = self._page(table, key=texts, version=version, at_least=least)
        if any(map(NULL_WORD.fullmatch, texts)):
            schema = self._ask(Request("GET", _target("tables", table, "schema", version=page["version"]), "fields"))
            fields = list(zip(key, texts, (it["optional"] for it in schema["fields"])))
            if any(value is None and not is_optional for value, _, is_optional in fields):
                return Page(Position(page["version"], page["version_id"]), [])
            texts = tuple(
                f'"{text}"' if is_optional and value is not None and NULL_WORD.fullmatch(text) else text
                for value, text, is_optional in fields)
            page = self._page(table, key=texts, version=page["version"])
        whole = Page(Position(page["version"], page["version_id"]), page["rows"])
        while page["next"]:
            page = self._page(table, key=texts, after=page["next"], limit=10**4)
            whole.rows.extend(page["rows"])
        return whole

    def follow(
        self, *tables: str, since: Position = Position(), upserts: bool = False, consumer: str | None = None
    ) -> Iterator[Step]:
        """Yields for ever the changes up to each newest version. A step is fetched whole before it is yielded.

        A `consumer` is noted in the store before the first step and after each, so that its versions are kept.
        """
        at = Position(*since)
        if consumer and at.version:
            self._save(consumer, at)
        while True:
            status = self.status(after=at.version)
            head = Position(status["version"], status["version_id"])
            if head == at or head.version == at.version == 0:
                continue
            if consumer and not at.version:
                self._save(consumer, head)
            with contextlib.ExitStack() as files:
                changes: dict[str, Iterator[Row]] = {}
                for table in tables:
                    target = _target(
                        "tables", table, "changes", from_id=at.version_id, to=head.version,
                        format="upsert" if upserts else None, **{"from": at.version})
                    changes[table] = map(parse, files.enter_context(self._download(target, head)))
                yield Step(head, changes)
            at = head
            if consumer:
                self._save(consumer, at)

    def arrow(self, table: str, version: int | None = None) -> Any:
        """Returns one version of a table as a `pyarrow.Table`, with the types of a Parquet export."""
        import pyarrow.parquet  # type: ignore[import]

        number = self.status()["version"] if version is None else version
        described = self._ask(Request("GET", _target("versions", number), "tables"))
        rows = sum(it["rows"] for it in described["tables"] if it["name"] == table)
        splits = min(2000, 1 + rows // ROWS_IN_A_SPLIT)

        def load(split: int) -> Any:
            # A full or read-only store takes no pin. If the version expires, the download says so.
            with contextlib.suppress(DeltaForgeError):
                pin = Request("POST", _target("versions", number, "pins"), "until")
                self._servers.send(pin, io.BytesIO(), retries=False)
            target = _target("tables", table, "splits", split, of=splits, version=number, format="parquet")
            with self._download(target, Position(number, described["id"])) as file:
                return pyarrow.parquet.ParquetFile(pyarrow.BufferReader(file.read())).read()

        with ThreadPoolExecutor(4) as threads:
            return pyarrow.concat_tables(threads.map(load, range(splits)))

    def _page(self, table: str, **query: object) -> Row:
        return self._ask(Request("GET", _target("tables", table, "rows", **query), "rows"))

    def _save(self, consumer: str, at: Position) -> None:
        request = Request("PUT", _target("consumers", consumer, **at._asdict()), "version")
        try:
            self._ask(request)
        except DeltaForgeError as refusal:
            if refusal.code != "OUTDATED":
                raise
            # Only a step forward needs no revision.
            revision = self._ask(Request("GET", _target("consumers"), "revision"))["revision"]
            self._ask(dataclasses.replace(request, headers={"DeltaForge-Up-To": str(revision)}))

    def _ask(self, request: Request, was_sent: bool = False) -> Row:
        answer = self._servers.send(request, io.BytesIO(), was_sent).json
        with self._highest_seen_lock:
            self._highest_seen = max(self._highest_seen, answer.get("version", 0))
        return answer

    @contextlib.contextmanager
    def _download(self, target: str, of: Position) -> Iterator[IO[bytes] | gzip.GzipFile]:
        with tempfile.SpooledTemporaryFile(MOST_BYTES_IN_MEMORY) as file:
            request = Request("GET", target, None, headers={"Accept-Encoding": "gzip"})
            headers = self._servers.send(request, file).headers
            if headers["DeltaForge-Version-Id"] != of.version_id:
                raise DeltaForgeError("EXPIRED", f"The store now has another version {of.version}. Start again from 0.")
            yield gzip.GzipFile(fileobj=file, mode="rb") if headers["Content-Encoding"] == "gzip" else file

    @contextlib.contextmanager
    def _opened(self, content: Content, input: str, ignore_table_log: bool) -> Iterator[tuple[IO[bytes], str | None]]:
        """Yields bytes that can be sent again, and the name that tells their format."""
        @functools.cache
        def schemas() -> list[Row]:
            inputs = self._ask(Request("GET", _target("inputs", fields="true"), "inputs"))["inputs"]
            return [{"type": "record", **it} for it in inputs if input in ("-", it["name"])]

        def is_float(place: Place) -> bool:
            return any(has_float_at(it, place) for it in schemas())

        with tempfile.SpooledTemporaryFile(MOST_BYTES_IN_MEMORY) as copy:
            if isinstance(content, (str, os.PathLike)):
                if not ignore_table_log:
                    check_no_table_log_above(content)
                with io.FileIO(content) as file:
                    body = cast(IO[bytes], UnchangingFile(file, os.fspath(content))) if file.seekable() else copy
                    if body is copy:
                        shutil.copyfileobj(file, copy)
                yield body, _name_of(content)
            else:
                for record in content:
                    copy.write(line_of(record, is_float))
                yield copy, None

    def _stage_and_accept(self, files: Sequence[tuple[str, IO[bytes], str | None]], id: str, target: str) -> Row:
        """Takes the input, the bytes and the name of each file."""
        if len(files) > FILES_THAT_ALWAYS_FIT and len(files) > (
                most := self._ingest_processes().get("most_files", len(files))):
            raise DeltaForgeError(
                "BAD_USAGE", f"Cannot upload {len(files):,} files as one batch: the server takes at most {most:,}. "
                "Nothing was sent. Join small files, or send them as several batches.")
        # So the files of a repeat are read under the rules that first accepted them.
        batch = {"DeltaForge-Batch": urllib.parse.quote(id, safe="")}
        uploads = [
            Request("POST", _target("inputs", input, "files", name=name), "receipt", body, batch)
            for input, body, name in files]

        def attempt() -> Row:
            receipts = json.dumps({"receipts": [self._upload(it)["receipt"] for it in uploads]}).encode()
            return self._ask(Request("POST", target, "input_version", io.BytesIO(receipts)))

        for _ in range(MOST_STAGINGS - 1):
            try:
                return attempt()
            except DeltaForgeError as refusal:
                if STAGE_AGAIN not in refusal.detail:
                    raise
        return attempt()

    def _upload(self, request: Request) -> Row:
        """Offers a large upload to one of the workers' ingest processes, and falls back on the servers."""
        is_large = request.body is not None and request.body.seek(0, io.SEEK_END) >= LARGE_UPLOAD_BYTES
        listed = self._ingest_processes() if is_large else {"urls": []}
        if not listed["urls"]:
            return self._ask(request)

        local = [url for url in listed["urls"] if url.partition("//")[2].rpartition(":")[0] in _own_names()]
        stays = bool(local) and self._local_uploads.acquire(blocking=False)
        # Of two random processes, the one that was quicker last time. So a slow machine gets less.
        url = min(random.choices(local if stays else listed["urls"], k=2), key=lambda it: self._seconds.get(it, 0))
        begun = time.monotonic()
        try:
            with contextlib.closing(Server(url, self._token, self._tls)) as worker:
                headers = {**request.headers, "DeltaForge-Store": listed["store"]}
                return worker.send(dataclasses.replace(request, headers=headers), io.BytesIO()).json
        except NoVerdict as failure:
            request = request.after(failure)
        except DeltaForgeError as refusal:
            if refusal.code in ("BAD_USAGE", "BAD_INPUT", "ID_REUSED"):
                raise
        finally:
            self._seconds[url] = time.monotonic() - begun
            if stays:
                self._local_uploads.release()
        self._ingest = {**listed, "urls": [other for other in listed["urls"] if other != url]}
        return self._ask(request, was_sent=True)

    def _ingest_processes(self) -> Row:
        if time.monotonic() >= self._ingest_due:
            listed = self._ask(Request("GET", _target("ingest"), "urls"))
            # A token that is meant for TLS must not travel without it.
            if any(server.url.strip().lower().startswith("https:") for server in self._servers.servers):
                listed["urls"] = [url for url in listed["urls"] if url.startswith("https:")]
            self._ingest, self._ingest_due = listed, time.monotonic() + INGEST_LIST_SECONDS
        return self._ingest


@functools.cache
def _own_names() -> set[str]:
    names = {socket.gethostname(), socket.getfqdn()}
    with contextlib.suppress(OSError):
        names.add(socket.gethostbyname(socket.gethostname()))
    return names


def _target(*path: object, **query: object) -> str:
    pairs = [
        (name, text_of(value))
        for name, given in query.items()
        if given is not None and given is not False
        for value in (given if isinstance(given, tuple) else [given])
    ]
    quoted = "/".join(urllib.parse.quote(str(part), safe="") for part in path)
    return f"/v1/{quoted}?{urllib.parse.urlencode(pairs)}".rstrip("?")


def _name_of(path: "str | os.PathLike[str]") -> str:
    """Keeps the folders that may stand for a column, such as day=1, also behind links."""
    folders = [it for full in (os.path.abspath(path), os.path.realpath(path)) for it in full.split(os.sep)[:-1]]
    return "/".join([*dict.fromkeys(it for it in folders if "=" in it), os.path.basename(path)])
