"""docs/blob-store.md: in a versioned bucket, with the permissions for versions, "deletions are then permanent".

Trigger: a proxy in front of Garage models a versioned bucket. It answers one listing of versions with 403, as S3 does during a
short change of a policy or key. Afterwards rows of another table are erased.
Expected: the erased data file has no remaining version after 30 s. Observed: no request tries to delete it, and no error says so.
--control omits the one refusal.
"""
import contextlib
import http.client
import http.server
import os
import re
import signal
import subprocess
import threading
import time
from urllib.parse import parse_qs, unquote, urlsplit

import psycopg
from harness import BASE_PORT, IS_CONTROL, Cluster, check_promise, run_main, wait_until
from privacy_support import SMALL_CLUSTER

PROXY_PORT = BASE_PORT + 90
GARAGE_PORT = BASE_PORT + 60
deleted_keys: set[str] = set()
versioned_keys: set[str] = set()
refusal_event = threading.Event()


class VersioningHandler(http.server.BaseHTTPRequestHandler):
    protocol_version = "HTTP/1.1"
    disable_nagle_algorithm = True

    def log_message(self, *_: object) -> None:
        pass

    def forward_request(self, body: bytes) -> tuple[int, dict[str, str], bytes]:
        with contextlib.closing(http.client.HTTPConnection("127.0.0.1", GARAGE_PORT, timeout=60)) as garage:
            garage.request(self.command, self.path, body, dict(self.headers))
            reply = garage.getresponse()
            return reply.status, {name.lower(): value for name, value in reply.getheaders() if name.lower() != "transfer-encoding"}, reply.read()

    def build_reply(self, body: bytes) -> tuple[int, dict[str, str], bytes]:
        url = urlsplit(self.path)
        query, key = parse_qs(url.query, keep_blank_values=True), unquote(url.path).split("/", 2)[-1]
        if "versions" in query:
            if refusal_event.is_set():
                refusal_event.clear()
                return 403, {}, b"<Error><Code>AccessDenied</Code><Message>denied</Message></Error>"
            key = query["prefix"][0]
            version = f"<Version><Key>{key}</Key><VersionId>1</VersionId><IsLatest>false</IsLatest></Version>" if key in versioned_keys else ""
            return 200, {}, f"<ListVersionsResult><IsTruncated>false</IsTruncated>{version}</ListVersionsResult>".encode()
        if self.command == "DELETE" and "versionId" in query:
            versioned_keys.discard(key)
            return 204, {}, b""
        status, headers, reply_body = self.forward_request(body)
        if "delete" in query and status == 200:
            keys = re.findall("<Key>(.*?)</Key>", body.decode())
            entries = "".join(f"<Deleted><Key>{key}</Key><DeleteMarker>true</DeleteMarker></Deleted>" for key in keys)
            headers, reply_body = {}, f"<DeleteResult>{entries}</DeleteResult>".encode()
        elif self.command == "DELETE" and not query and status == 204:
            keys = [key]
            headers["x-amz-delete-marker"] = "true"
        else:
            keys = []
        versioned_keys.update(keys)
        deleted_keys.update(keys)
        return status, headers, reply_body

    def handle_request(self) -> None:
        status, headers, body = self.build_reply(self.rfile.read(int(self.headers.get("Content-Length", 0))))
        with contextlib.suppress(ConnectionError):
            self.send_response_only(status)
            for name, value in ({"content-length": str(len(body))} | headers).items():
                self.send_header(name, value)
            self.end_headers()
            self.wfile.write(body)

    do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = handle_request


def erase_row(cluster: Cluster, table_name: str) -> str:
    """Returns the key of the erased data file, once the cluster has deleted it."""
    cluster.run_sql(f"CREATE TABLE {table_name} AS SELECT 'zoe@example.com' AS email")
    [(location,)] = cluster.run_sql(f'SELECT file_path FROM "{table_name}$files"')
    cluster.run_sql(f"DELETE FROM {table_name}")
    cluster.run_sql(f"CALL system.expire_snapshots('{table_name}')")
    key = location.split("/", 3)[-1]
    assert wait_until(lambda: key in deleted_keys, 60), f"{key} was not deleted"
    return key


def main() -> None:
    http.server.ThreadingHTTPServer.request_queue_size = 128
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PROXY_PORT), VersioningHandler).serve_forever, daemon=True).start()
    with Cluster(*SMALL_CLUSTER, "--brokers", "0", "--blob-store", "garage") as cluster, contextlib.ExitStack() as stack:
        for role in ("master", "worker"):
            name = f"{role}-1"
            cluster.signal_node(name, signal.SIGKILL)
            assert wait_until(lambda name=name: cluster.get_node(name)["state"] == "stopped", 30)
            process = stack.enter_context(subprocess.Popen(
                [cluster.launcher, role, "--config", str(cluster.directory / "conf" / f"{name}.properties"),
                 "--s3-endpoints", f"http://127.0.0.1:{PROXY_PORT}"],
                env=os.environ | {"CROSSDOCK_JAVA_OPTS": "-Xmx512m"}, stdout=subprocess.DEVNULL, stderr=subprocess.STDOUT))
            stack.callback(process.kill)

        def is_ready() -> bool:
            with contextlib.suppress(psycopg.Error):
                return bool(cluster.run_sql("SELECT 1"))
            return False

        assert wait_until(is_ready, 90)
        if not IS_CONTROL:
            refusal_event.set()
        erase_row(cluster, "drafts")
        assert wait_until(lambda: not refusal_event.is_set(), 30)
        time.sleep(5)
        key = erase_row(cluster, "customers")
        check_promise(wait_until(lambda: key not in versioned_keys, 30), f"the erased file {key} remains as a noncurrent version")


run_main(main)
