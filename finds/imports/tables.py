"""What the scripts about the export share: a relay before the cluster, and the comparison with a fresh export."""
import http.client, http.server, os, pathlib, sys, threading, time
sys.path[:0] = ["bugs", "bugs/6.0.0-postgres"]
os.environ.setdefault("POSTGRES_BIN", "/usr/lib/postgresql/15/bin")
from databases import *  # noqa
from cluster import HOME

OLD = pathlib.Path(os.environ.get("OLD_HOME", "release-6"))


def relay(c, hook, port=PORT + 170):
    """Exports then go through it. hook(path) runs first, and may return "cut", or a status and a body."""
    class Relay(http.server.BaseHTTPRequestHandler):
        def forward(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            fault = hook(self.path)
            if isinstance(fault, tuple):
                (status, text), headers = fault, []
            else:
                link = http.client.HTTPConnection(c.address("n1"))
                link.request(self.command, self.path, body, {k: v for k, v in self.headers.items() if k.lower() not in ("upgrade", "connection", "http2-settings")})
                answer = link.getresponse()
                status, text, headers = answer.status, answer.read(), answer.getheaders()
                link.close()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() not in ("content-length", "transfer-encoding"):
                    self.send_header(name, value)
            self.send_header("Content-Length", len(text))
            self.end_headers()
            if fault == "cut":
                text, self.close_connection = text[:text.find(b"\n", len(text) // 3) + 1], True
            self.wfile.write(text)
        do_GET = do_POST = forward
        protocol_version, disable_nagle_algorithm = "HTTP/1.1", True

    class Server(http.server.ThreadingHTTPServer):
        def handle_error(self, *_):
            pass
    threading.Thread(target=Server(("127.0.0.1", port), Relay).serve_forever, daemon=True).start()
    plain = c.environment
    c.environment = lambda token: plain(token) | {"HUSHCOUNT_URL": f"http://127.0.0.1:{port}"}


def differences(pg, schema, fresh):
    """For each view that differs, the rows that only the schema has, and those that only the fresh one has."""
    found = {}
    for view in "latest", "hourly", "daily", "label_daily", "catalogue", "incidents":
        both = [pg.rows(f"SELECT * FROM {name}.{view}", check=False) or [] for name in (schema, fresh)]
        ours, theirs = (sorted(json.dumps({k: v for k, v in row.items() if k not in ("parts", "delayed_as_of")}) for row in rows) for rows in both)
        if ours != theirs:
            found[view] = {"extra": [r for r in ours if r not in theirs], "lacks": [r for r in theirs if r not in ours], "rows": (len(ours), len(theirs))}
    return found
