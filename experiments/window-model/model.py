#!/usr/bin/env python3
"""Producers with endless backlogs at one shard. Prints their shares under each rule for the window."""

import collections
import heapq
import itertools
import random
import statistics
from typing import Any

EVENT_BYTES, BATCH_EVENTS = 55, 55_000


class Window:
    def __init__(self, rule: str) -> None:
        self.rule, self.events, self.safe, self.refused = rule.split(), 16384, 16384, False

    def judged(self, sent: int, took: float) -> None:
        self.refused = False
        step = next((int(word[4:]) for word in self.rule if word.startswith("step")), 0)
        if took > 0.75 and sent > 4096:
            self.events = self.safe = max(4096, int(sent * 0.75 / took) + step)
        elif self.events < self.safe:
            self.events = min(8 * self.events, self.safe)
        elif step and took > 0.75:
            self.events += step // 4
        elif step:
            self.events = min(int(self.events * min(2 if "double" in self.rule else 1.25, 0.75 / took)) + step, 1 << 17)
        elif 2 * sent > self.events:
            self.events = min(self.events * 5 // 4, 1 << 20)

    def overflowed(self, sent: int) -> None:
        if "once" not in self.rule or not (self.refused or sent <= 64):
            self.safe = max(4096 if "floor" in self.rule else 512, sent // (2 if "half" in self.rule else 4))
        self.refused = True
        self.events = 64 if sent <= 512 else max(512, sent // 4)


def run(
    rule: str, producers: int, rate: int, seed: int, outage: int = 0, seconds: int = 80
) -> tuple[list[int], int]:
    """After 10 s the leader refuses all for `outage` seconds. Returns the events judged and refused after that."""
    rng, order = random.Random(seed), itertools.count()
    agenda: list[tuple[float, int, tuple[Any, ...]]] = []
    backlog: collections.deque[tuple[int, int, float]] = collections.deque()
    windows = [Window(rule) for _ in range(producers)]
    done, answer, failures = [0] * producers, [0.0] * producers, [0] * producers
    at_work, free, refused = 0, 0.0, 0
    credit = min(5376 << 10, rate * EVENT_BYTES) / EVENT_BYTES

    def at(time: float, *what: Any) -> None:
        heapq.heappush(agenda, (time, next(order), what))

    for p in range(producers):
        at(rng.random(), "send", p)
    while agenda[0][0] < 10 + outage + seconds:
        now, _, (what, subject) = heapq.heappop(agenda)
        if what == "send":
            p, size = subject, min(BATCH_EVENTS, windows[subject].events)
            waiting = sum(part[1] for part in backlog)
            is_light = not backlog or size < waiting / len(backlog) / 16
            fits = is_light or (waiting + size <= 1.5 * credit and now - backlog[0][2] < 1.5)
            if "even" in rule and 2 * waiting > credit:
                fits = fits and size <= 1.25 * sum(part[1] ** 2 for part in backlog) / waiting
            if "queue" in rule:
                fits = is_light or (waiting + size <= 3 * credit and now - backlog[0][2] < 2.5)
            if fits and not 10 < now < 10 + outage:
                backlog.append((p, size, now))
            else:
                refused += size * (now > 10 + outage)
                windows[p].overflowed(size)
                answer[p] *= 0.75
                pause = min(0.2, 0.01 * 2 ** min(10, failures[p])) * (failures[p] > 0)
                at(now + 0.02 + pause + answer[p] / 2, "send", p)
                failures[p] += 1
        else:
            at_work -= 1
            for p, size, sent in subject:
                done[p] += size * (now > 10 + outage)
                failures[p], answer[p] = 0, max(now - sent, answer[p] * 0.75)
                windows[p].judged(size, now - sent)
                at(now + rng.uniform(0.005, 0.03), "send", p)
        while backlog and (at_work == 0 or (at_work < 3 and sum(part[1] for part in backlog) >= credit / 5)):
            entry = [backlog.popleft()]
            while backlog and sum(part[1] for part in entry) + backlog[0][1] <= credit / 3:
                entry.append(backlog.popleft())
            at_work += 1
            free = max(free, now) + sum(part[1] for part in entry) / rate * rng.uniform(0.6, 1.4)
            at(free + 0.08, "answer", entry)
    return done, refused


for producers, rate in (4, 300_000), (12, 300_000), (36, 300_000), (48, 50_000), (200, 300_000), (1000, 300_000):
    print(f"{producers} producers, {rate} events a second")
    for rule in "released", "floor", "once", "once half", "once step1024", "once even", "once queue":
        runs = [run(rule, producers, rate, seed) for seed in range(5)]
        shares = [events / statistics.mean(done) for done, _ in runs for events in done]
        after = statistics.mean(sum(run(rule, producers, rate, seed, 3, 3)[0]) for seed in range(5)) / 3 / rate
        print(f"  {rule:26} shares {min(shares):.2f} to {max(shares):.2f}, used {sum(runs[0][0]) / 80 / rate:.2f},"
              f" refused {runs[0][1] / sum(runs[0][0]):.2f}, used in the 3 s after an outage {after:.2f}")
