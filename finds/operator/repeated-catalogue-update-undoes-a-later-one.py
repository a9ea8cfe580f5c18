"""3043: a catalogue update whose answer is lost takes effect a second time, and undoes a later update.

Promise (reference/http-api.md): with a ticket an order acts "at most once", and "a repeat then gets the first answer". CHANGELOG: a repeated
or delayed order of `hushcount admin` changes nothing.
Trigger: an update dates a release 7 March, and takes effect. A proxy holds its answer, and then gives 504. Meanwhile a second update,
which begins after the first can be read, puts the release off to April.
Expected: April holds. Got: the first command's retry brings 7 March back, both exit with 0, and analysts read the title.
Control: the proxy passes the held answer on.
"""
from operating import *

HEADER, RECORD = "track,title,artist,released\n", "new,Secret Song,Ada,{}\n"
taken, go_on, answers = threading.Event(), threading.Event(), []


class Proxy(http.server.BaseHTTPRequestHandler):
    def forward(self):
        link = http.client.HTTPConnection("127.0.0.1", PORT)
        link.request(self.command, self.path, self.rfile.read(int(self.headers.get("Content-Length", 0))), dict(self.headers))
        answer = link.getresponse()
        code, text = answer.status, answer.read()
        if self.command == "POST":
            answers.append((self.headers["Hushcount-Ticket"], code))
            if not taken.is_set():
                taken.set()
                go_on.wait(30)
                code, text = (code, text) if CONTROL else (504, b"{}")
        self.send_response_only(code)
        self.send_header("Content-Type", answer.getheader("Content-Type"))
        self.send_header("Content-Length", len(text))
        self.end_headers()
        self.wfile.write(text)
    do_GET = do_POST = forward
    protocol_version = "HTTP/1.1"


with Cluster(nodes=1, config=NOISY, clock="2026-03-06T23:55:00Z") as c:
    threading.Thread(target=http.server.ThreadingHTTPServer(("127.0.0.1", PORT + 9), Proxy).serve_forever, daemon=True).start()
    catalogue(c, HEADER + "old,Old Song,Ada,2020\n")
    (c.root / "first.csv").write_text(HEADER + RECORD.format("2026-03-07") + "other,Other Song,Bo,2020\n")
    first = []
    command = threading.Thread(target=lambda: first.append(c.run(
        "admin", "catalogue", "update", c.root / "first.csv", "--url", f"http://127.0.0.1:{PORT + 9}")))
    command.start()

    def date():
        return c.call("/v1/counts", "operator", track="new", region="US").get("released")
    c.clock("2026-03-06T23:57:00Z")
    assert taken.wait(60)
    dates = [date()]
    catalogue(c, HEADER + RECORD.format("2026-04-03") + "third,Third Song,Cy,2020\n", verb="update")
    dates.append(date())
    go_on.set()
    command.join()
    dates.append(date())
    c.clock("2026-03-07T00:02:00Z")
    title = c.call("/v1/counts", track="new", region="US").get("title")
    verdict(title is not None, f"the date read {dates}; the first command gave exit {first[0].returncode}, and the node had answered its "
                               f"tickets {answers}; on 7 March an analyst reads the title {title!r}")
