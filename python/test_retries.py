"""What the client sends again, against a server that gives scripted answers."""

import json
import threading
import unittest
from datetime import datetime, timezone
from http.server import BaseHTTPRequestHandler, HTTPServer

import hushcount

EVENTS = [{"event_id": name, "time": datetime(2026, 3, 6, tzinfo=timezone.utc)} for name in "abc"]


def results(*statuses: str) -> object:
    return {"results": [{"status": status} for status in statuses]}


class Retries(unittest.TestCase):
    def client(self, *answers: tuple[int, object], patience: float = 3600) -> hushcount.Client:
        bodies: list[list[bytes]] = []
        self.bodies = bodies

        class Scripted(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status, body = answers[len(bodies)]
                bodies.append(self.rfile.read(int(self.headers["Content-Length"])).splitlines())
                self.send_response_only(status)
                self.send_header("Content-Type", "application/json")
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

        server = HTTPServer(("127.0.0.1", 0), Scripted)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return hushcount.Client(f"http://127.0.0.1:{server.server_port}", "token", patience=patience)

    def test_only_events_without_a_verdict_are_sent_again_unchanged(self) -> None:
        client = self.client((429, {}), (503, results("retry", "capped", "retry")), (207, results("duplicate", "late")))

        verdicts = client.send(iter(EVENTS))

        self.assertEqual(self.bodies[1:], [self.bodies[0], self.bodies[0][::2]])
        self.assertEqual(
            [(verdict.status, verdict.acknowledged, verdict.may_have_counted) for verdict in verdicts],
            [("duplicate", True, False), ("capped", False, False), ("late", False, True)],
        )

    def test_giving_up_keeps_the_verdicts_so_far(self) -> None:
        partly = (503, results("counted", "retry", "retry"))
        for client in (self.client(partly, patience=0), self.client(partly, (401, {"detail": "revoked"}))):
            with self.assertRaises(hushcount.Unsettled) as caught:
                client.send(EVENTS)
            self.assertEqual(caught.exception.verdicts, [hushcount.Verdict("counted"), None, None])

    def test_a_read_waits_out_an_outage_but_not_a_refusal(self) -> None:
        rows = [{"track": "007", "count": None}, {"track": "NA", "count": 3}]
        client = self.client((503, {}), (200, {"rows": rows}), (404, {"detail": "not published"}))

        frame = client.counts({"label": "Harbour"}).to_pandas()

        self.assertEqual((list(frame["track"]), str(frame["count"].dtype)), (["007", "NA"], "Int64"))
        with self.assertRaisesRegex(hushcount.Refused, "not published"):
            client.counts({"label": "Harbour"})

    def test_the_token_never_leaves_the_machine_in_clear_text(self) -> None:
        with self.assertRaisesRegex(ValueError, "https://"):
            hushcount.Client("http://node.invalid:7700", "token")


if __name__ == "__main__":
    unittest.main()
