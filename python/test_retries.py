"""What the client sends, and sends again, against servers that give scripted answers."""

import json
import socket
import ssl
import subprocess
import tempfile
import threading
import time
import unittest
from datetime import datetime, timezone
from decimal import Decimal
from http.client import HTTPConnection
from http.server import BaseHTTPRequestHandler, HTTPServer
from importlib import import_module
from io import StringIO
from pathlib import Path
from unittest.mock import patch

import hushcount

EVENTS = [{"event_id": name, "time": datetime(2026, 3, 6, tzinfo=timezone.utc)} for name in "abc"]


def results(*statuses: str, write_offs: str = "1.0") -> object:
    return {"results": [{"status": status} for status in statuses], "write_offs": write_offs}


def self_signed(file: str) -> ssl.SSLContext:
    options = "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -addext subjectAltName=IP:127.0.0.1".split()
    subprocess.run(["openssl", *options, "-keyout", f"{file}.key", "-out", file], check=True, capture_output=True)
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(file, f"{file}.key")
    return context


def signed_by_a_join_secret(folder: str) -> ssl.SSLContext:
    signer: list[str] = []
    for name in "cluster", "secret", "node":
        files = ["-keyout", f"{folder}/{name}.key", "-out", f"{folder}/{name}.pem"]
        extension = "subjectAltName=IP:127.0.0.1" if name == "node" else "keyUsage=keyCertSign"
        options = f"req -x509 -newkey rsa:2048 -nodes -subj /CN={name} -addext {extension}".split()
        subprocess.run(["openssl", *options, *files, *signer], check=True, capture_output=True)
        signer = ["-CAkey", files[1], "-CA", files[3]]
    chain = Path(folder, "node.pem")
    chain.write_text(chain.read_text() + Path(folder, "secret.pem").read_text())
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain, f"{folder}/node.key")
    return context


class Retries(unittest.TestCase):
    def client(self, *answers: tuple[int, object], patience: float = 3600) -> hushcount.Client:
        return hushcount.Client(f"http://{self.serve(*answers)}", "token", patience=patience)

    def serve(
        self, *answers: tuple[int, object], names: str = "", tls: ssl.SSLContext | None = None, run: str = ""
    ) -> str:
        bodies: list[list[bytes]] = []
        self.bodies = bodies
        receipts: list[str | None] = []
        self.receipts = receipts

        class Scripted(BaseHTTPRequestHandler):
            def do_POST(self) -> None:
                status, body = answers[len(bodies)]
                if self.headers.get("Hushcount-Run", run) != run:
                    status, body = 503, {}
                receipts.append(self.headers["Hushcount-Receipt"])
                bodies.append(self.rfile.read(int(self.headers["Content-Length"])).splitlines())
                self.send_response_only(status)
                self.send_header("Content-Type", "application/json")
                if isinstance(body, dict) and "write_offs" in body:
                    self.send_header("Hushcount-Write-Offs", body["write_offs"])
                if isinstance(body, dict) and "receipt" in body:
                    self.send_header("Hushcount-Receipt", body["receipt"])
                if names:
                    self.send_header("Hushcount-Nodes", names)
                    self.send_header("Hushcount-Run", run)
                self.end_headers()
                self.wfile.write(json.dumps(body).encode())

        server = HTTPServer(("127.0.0.1", 0), Scripted)
        if tls:
            server.socket = tls.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever).start()
        self.addCleanup(server.server_close)
        self.addCleanup(server.shutdown)
        return f"127.0.0.1:{server.server_port}"

    def test_only_events_without_a_verdict_are_sent_again_unchanged(self) -> None:
        client = self.client((429, {}), (503, results("retry", "capped", "retry")), (207, results("duplicate", "late")))

        verdicts = client.send(iter(EVENTS))

        self.assertEqual(self.bodies[1:], [self.bodies[0], self.bodies[0][::2]])
        self.assertEqual(
            [(verdict.status, verdict.acknowledged, verdict.may_have_counted) for verdict in verdicts],
            [("duplicate", True, False), ("capped", False, False), ("late", False, True)],
        )

    def test_acknowledged_events_are_sent_again_after_a_write_off(self) -> None:
        client = self.client(
            (503, results("counted", "capped", "retry")),
            (207, results("late", write_offs="2.0")),
            (207, results("late", write_offs="2.0")),
        )

        self.assertEqual([verdict.status for verdict in client.send(EVENTS)], ["late", "capped", "late"])
        self.assertEqual(self.bodies[2], self.bodies[0][:1])

    def test_a_receipt_is_shown_until_a_newer_one_comes(self) -> None:
        counted = {"results": [{"status": "counted", "minute": "2026-03-05T12:00:00Z"}]}
        first, second = ({"results": counted["results"], "receipt": receipt} for receipt in ("first", "second"))
        client = self.client((200, first), (503, {}), (200, second))

        client.send(EVENTS[:1])
        time.sleep(1)
        client.send(EVENTS[:1])

        self.assertEqual(self.receipts, ["none", "first", "first"])

    def test_a_late_event_of_an_erased_day_may_have_counted(self) -> None:
        client = self.client((207, {"results": [{"status": "late", "may_have_counted": True}, {"status": "late"}]}))

        self.assertEqual([verdict.may_have_counted for verdict in client.send(EVENTS[:2])], [True, False])

    def test_an_event_that_turns_invalid_after_a_lost_try_may_have_counted(self) -> None:
        [verdict] = self.client((504, {}), (207, results("invalid"))).send(EVENTS[:1])

        self.assertTrue(verdict.may_have_counted)

    def test_giving_up_keeps_the_verdicts_so_far(self) -> None:
        partly = (503, results("counted", "retry", "retry"))
        for client in (self.client(partly, patience=0), self.client(partly, (401, {"detail": "revoked"}))):
            with self.assertRaises(hushcount.Unsettled) as caught:
                client.send(EVENTS)
            self.assertEqual(caught.exception.verdicts, [hushcount.Verdict("counted"), None, None])

    def test_no_value_of_a_frame_spoils_its_line(self) -> None:
        pandas, numpy = import_module("pandas"), import_module("numpy")
        frame = pandas.read_csv(StringIO("user,playlist,seen\n42,,\n,mix,2026-03-06"), parse_dates=["seen"])
        odd = [pandas.NA, pandas.Timedelta(1), numpy.array([numpy.nan]), float("inf"), {(1, 2): b"x"}, 2.0**53, 0.5]
        odd += [numpy.timedelta64(5, "s"), numpy.timedelta64(5, "ns")]
        whole = [numpy.int64(7), Decimal("7.0")]
        events = frame.to_dict("records") + [{"user": value} for value in whole + odd]

        self.client((200, results(*["counted"] * len(events)))).send(events)

        sent = [json.loads(line, parse_constant=self.fail) for line in self.bodies[0]]
        self.assertEqual(self.bodies[0][0], b'{"user":42,"playlist":null,"seen":null}')
        self.assertEqual([type(event["user"]) for event in sent[2:]], [int] * len(whole) + [dict] * len(odd))

    def test_nested_fields_are_kept_beside_gaps_and_circles(self) -> None:
        context: dict[str, object] = {"country": "NO", "gains": [float("nan")]}
        context["itself"] = context

        self.client((200, results("counted"))).send([{"context": context}])

        self.assertEqual(self.bodies, [[b'{"context":{"country":"NO","gains":[null],"itself":{}}}']])

    def test_a_batch_that_a_proxy_finds_too_large_is_divided(self) -> None:
        client = self.client((413, {}), *[(200, results("counted"))] * 3, patience=0)

        self.assertEqual(client.send(EVENTS), [hushcount.Verdict("counted")] * 3)
        self.assertEqual(self.bodies[1:], [[line] for line in self.bodies[0]])

    def test_a_slow_link_gets_small_writes_and_then_smaller_batches(self) -> None:
        client = self.client((408, {}), *[(200, results("counted"))] * 3)

        with patch.object(HTTPConnection, "send", autospec=True, side_effect=HTTPConnection.send) as send:
            client.send([{**event, "note": "x" * 50_000} for event in EVENTS])

        self.assertEqual([len(body) for body in self.bodies], [3, 1, 1, 1])
        self.assertLessEqual(max(len(call.args[1]) for call in send.call_args_list), 16 << 10)

    def test_giving_up_names_the_events_that_may_have_counted(self) -> None:
        client = self.client((413, {}), (200, results("counted")), (503, results("retry")), patience=0)

        with self.assertRaises(hushcount.Unsettled) as caught:
            client.send(EVENTS)

        self.assertEqual(caught.exception.in_doubt, [1])

    def test_a_node_that_fails_is_left_for_one_that_it_had_named(self) -> None:
        other = self.serve((200, {"rows": [{}]}))
        given = self.serve((200, {"rows": []}), (500, {}), names=other)
        client = hushcount.Client(f"http://{given}", "token")

        self.assertEqual([len(client.counts({"track": "t"})) for _ in range(2)], [0, 1])

    def test_a_rehearsals_events_do_not_go_on_at_the_live_nodes(self) -> None:
        live = self.serve((200, results("counted")), run="1")
        trial = self.serve((200, results("late")), (503, {}), (200, results("late")), names=live, run="2")
        client = hushcount.Client(f"http://{trial}", "token")

        self.assertEqual([client.send(EVENTS[:1])[0].status for _ in range(2)], ["late", "late"])

    def test_a_proxy_is_asked_again_after_one_node_that_is_out_of_reach(self) -> None:
        counted = (200, results("counted"))
        proxy = self.serve(counted, (429, {}), (207, results("late")), counted, names="127.0.0.2:1,127.0.0.2:2")
        client = hushcount.Client(f"http://{proxy}", "token")
        connect = HTTPConnection.connect
        dropped = []

        def firewall(connection: HTTPConnection) -> None:
            if connection.host == "127.0.0.2":
                dropped.append(connection.port)
                raise TimeoutError
            connect(connection)

        with patch.object(HTTPConnection, "connect", firewall):
            verdicts = [client.send([event])[0] for event in EVENTS]

        self.assertEqual(verdicts[1], hushcount.Verdict("late", may_have_counted=False))
        self.assertEqual(dropped, [1])

    def test_a_paused_node_is_left_before_the_patience_runs_out(self) -> None:
        with socket.create_server(("127.0.0.1", 0)) as paused:
            urls = [f"http://127.0.0.1:{paused.getsockname()[1]}", "http://" + self.serve((200, {"rows": [{}]}))]

            self.assertEqual(len(hushcount.Client(urls, "token", patience=59).counts({})), 1)

    def test_a_bad_certificate_stops_it_only_if_every_node_has_one(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            bad = "https://" + self.serve(tls=self_signed(f"{folder}/other.pem"))
            sound = "https://" + self.serve((200, {"rows": [{}]}), tls=self_signed(f"{folder}/ca.pem"))

            self.assertEqual(len(hushcount.Client([bad, sound], "token", ca=f"{folder}/ca.pem").counts({})), 1)
            with self.assertRaises(ssl.SSLCertVerificationError):
                hushcount.Client(bad, "token", ca=f"{folder}/ca.pem").counts({})

    def test_a_node_with_a_retired_join_secret_is_sent_nothing(self) -> None:
        with tempfile.TemporaryDirectory() as folder:
            url = "https://" + self.serve((200, {"rows": [{}]}), tls=signed_by_a_join_secret(folder))
            ca = Path(folder, "cluster.pem")
            line = "CN={} refuses join secrets from before {}-01-01T00:00:00Z\n"

            ca.write_text(line.format("cluster", 2000) + line.format("another", 2999) + ca.read_text())
            self.assertEqual(len(hushcount.Client(url, "token", ca=str(ca)).counts({})), 1)
            ca.write_text(line.format("cluster", 2999) + ca.read_text())
            with self.assertRaisesRegex(ssl.SSLCertVerificationError, "retired join secret"):
                hushcount.Client(url, "token", ca=str(ca), patience=0).counts({})
            self.assertEqual(len(self.bodies), 1)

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
