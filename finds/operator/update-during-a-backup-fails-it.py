"""3048: one catalogue update during the first moments of `admin backup` fails it, and the backup gets no catalogue.

Promise (guides/backups.md): each run "saves the settings, tokens, audit log and any catalogue".
Trigger: a feed's update lands after the command has asked what there is, and before it fetches the catalogue. A proxy only times it.
Expected: the old or the new catalogue is saved. Got: exit 1, "is not the cluster's catalogue".
Control: the update lands before the command.
"""
from operating import *

updates = []


def update():
    if not updates:
        updates.append(c.http("/v1/catalogue/update", "operator", b"track,title\nt2,Two\n", kind="text/csv")[0])


class Proxy(http.server.BaseHTTPRequestHandler):
    def forward(self):
        if self.path.endswith(".controller"):
            update()
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        link.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        answer = link.getresponse()
        text = answer.read()
        self.send_response_only(answer.status)
        self.send_header("Content-Type", answer.getheader("Content-Type"))
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text)
    do_GET = do_POST = forward
    protocol_version = "HTTP/1.1"


with Cluster(nodes=1, config=NOISY) as c:
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Proxy).serve_forever, daemon=True).start()
    catalogue(c, "track,title\nt1,One\n")
    if CONTROL:
        update()
    done = c.run("admin", "backup", c.root / "backup", "--url", f"http://127.0.0.1:{PORT + 9}")
    assert updates == [200]
    saved = len(list((c.root / "backup").glob("*.catalogue")))
    verdict(done.returncode != 0 or not saved, f"the backup gave {said(done)!r}, and has {saved} catalogues")
