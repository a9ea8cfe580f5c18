"""Clients, doors and leaders with uneven clocks. Times are milliseconds. See README.md."""
from __future__ import annotations

import bisect
import heapq
import itertools
import math
import random
import sys
from collections.abc import Callable
from functools import partial

Task = Callable[[], None]
END = 20_000
BEAT = 160
ROUNDING = 1e-3


class World:
    def __init__(self, design: str, cells: int, size: int, skew: int, service: int) -> None:
        self.design, self.cells, self.size, self.skew, self.service = design, cells, size, skew, service
        self.random = random.Random(1)
        self.agenda: list[tuple[float, int, Task]] = []
        self.order = itertools.count()
        self.now = 0.0
        self.calls = self.entries = 0

    def at(self, time: float, task: Task) -> None:
        heapq.heappush(self.agenda, (max(time, self.now), next(self.order), task))

    def send(self, task: Task) -> None:
        stall = self.random.uniform(20, 60) if self.random.random() < 0.02 else 0
        self.at(self.now + 2 + self.random.expovariate(1 / 6) + stall, task)

    def offset(self) -> float:
        return self.random.uniform(-self.skew, self.skew)


class Leader:
    """It starts with no entries saved up."""

    def __init__(self, world: World) -> None:
        self.world = world
        self.offset = world.random.uniform(0, BEAT) if world.design == "timers" else world.offset()
        self.waiting: list[tuple[float, list[Task]]] = []
        self.busy = False
        self.earned_beat = self.last_beat = 4.0
        self.earned_time = 4.0 * BEAT
        self.usual = 1.0
        self.alarm = 0.0

    def add(self, replies: list[Task]) -> None:
        self.waiting.append((self.world.now, replies))
        self.step()

    def parts(self) -> int:
        return sum(len(replies) for _, replies in self.waiting)

    def due(self) -> float:
        whole, first = self.parts() >= math.ceil(self.usual), self.waiting[0][0]
        if self.world.design == "timers":
            return self.earned_beat * BEAT - self.offset
        if self.world.design == "gathering":
            return max(self.earned_time, first if whole else first + 40)
        arrival, beat = first + self.offset, self.earned_beat
        if self.usual >= 4 and 80 <= arrival - self.last_beat * BEAT < 4 * BEAT - 25:
            beat = max(beat, math.ceil((arrival - 25) / BEAT))
        return beat * BEAT + (-25 if whole else 25) - self.offset

    def step(self) -> None:
        world = self.world
        if self.busy or not self.waiting:
            return
        due = self.due()
        if due > world.now:
            if due != self.alarm:
                self.alarm = due
                world.at(due, self.step)
            return
        self.last_beat = (world.now + self.offset + (25 if world.design == "beat" else 0) + ROUNDING) // BEAT
        self.earned_beat = min(max(self.earned_beat, self.last_beat - 30), self.last_beat) + 1
        self.earned_time = max(self.earned_time, world.now - 30 * 105) + 105
        self.usual = max(self.parts(), self.usual * 0.97)
        taken, self.waiting, self.busy = self.waiting, [], True
        world.entries += 1
        world.at(world.now + world.service * (0.7 + world.random.expovariate(1 / 0.3)), partial(self.answer, taken))

    def answer(self, taken: list[tuple[float, list[Task]]]) -> None:
        self.busy = False
        for _, replies in taken:
            self.world.send(partial(run_all, replies))
        self.step()


def run_all(tasks: list[Task]) -> None:
    for task in tasks:
        task()


class Envelope:
    def __init__(self, world: World, answers: int, deadline: float) -> None:
        self.world, self.left = world, answers
        self.untold: list[Task] = []
        self.has_deadline = True
        world.at(deadline, self.tell)

    def reply(self, answer: Task) -> None:
        self.left -= 1
        self.untold.append(answer)
        if not self.left:
            self.tell()
        elif not self.has_deadline:
            self.has_deadline = True
            self.world.at(self.world.now + patience(self.world), self.tell)

    def tell(self) -> None:
        self.world.send(partial(run_all, self.untold))
        self.untold, self.has_deadline = [], False


def patience(world: World) -> int:
    return 300 if world.design == "timers" else 200


class Door:
    def __init__(self, world: World, leaders: list[Leader]) -> None:
        self.world, self.leaders, self.offset = world, leaders, world.offset()
        self.lines: dict[Leader, list[Task]] = {}
        self.round = -1000.0

    def take(self, lanes: list[Lane]) -> None:
        world, now = self.world, self.world.now
        if not self.lines:
            self.round = {
                "timers": max(now, self.round + 6 * world.size),
                "beat": now + BEAT - (now + self.offset + 15) % BEAT,
                "gathering": max(now + 50, self.round + 100),
            }[world.design]
            world.at(self.round, self.forward)
        envelope = Envelope(world, len(lanes), self.round + patience(world))
        for lane in lanes:
            self.lines.setdefault(lane.leader, []).append(partial(envelope.reply, lane.answer))

    def forward(self) -> None:
        for leader, replies in self.lines.items():
            self.world.calls += 1
            self.world.send(partial(leader.add, replies))
        self.lines = {}


class Lane:
    def __init__(self, world: World, leader: Leader) -> None:
        self.world, self.leader = world, leader
        self.sent = [-1000.0]
        self.answered = [-1000.0]

    def answer(self) -> None:
        self.answered.append(self.world.now)


class Producer:
    def __init__(self, world: World, offset: float, doors: list[Door]) -> None:
        self.world, self.offset = world, offset
        self.lanes = {door: [Lane(world, leader) for leader in door.leaders] for door in doors}
        self.last = dict.fromkeys(doors, -1000.0)
        world.at(world.random.uniform(0, 2 * BEAT), self.step)

    def step(self) -> None:
        world, now = self.world, self.world.now
        timers = world.design == "timers"
        since = 0 if timers else (now + self.offset + 80) % (2 * BEAT)
        for door, lanes in self.lanes.items():
            due = [lane for lane in lanes
                   if len(lane.sent) == len(lane.answered) and lane.sent[-1] < now - since - ROUNDING]
            rested = now - self.last[door] >= max(50, 12 * world.cells if timers else 0)
            if due and rested and (world.design != "beat" or since % BEAT < 30):
                self.last[door] = now
                for lane in due:
                    lane.sent.append(now)
                world.at(now + world.random.uniform(0, 10), partial(world.send, partial(door.take, due)))
        world.at(now + (5 if timers else min(20, BEAT - since % BEAT + ROUNDING / 10)), self.step)

    def wait_from(self, time: float) -> float:
        lanes = itertools.chain(*self.lanes.values())
        return max(lane.answered[bisect.bisect(lane.sent, time)] for lane in lanes) - time


def main(cells: int, size: int, producer_count: int, skew: int, service: int) -> None:
    for design in ("timers", "beat", "gathering"):
        world = World(design, cells, size, skew, service)
        leaders = [[Leader(world) for _ in range(size)] for _ in range(cells)]
        doors = [[Door(world, cell) for _ in cell] for cell in leaders]
        hosts = [world.offset() for _ in range(max(1, producer_count // 20))]
        producers = [Producer(world, hosts[number % len(hosts)], [world.random.choice(cell) for cell in doors])
                     for number in range(producer_count)]
        while world.now < END:
            world.now, _, task = heapq.heappop(world.agenda)
            task()
        waits = sorted(producer.wait_from(world.random.uniform(END / 2, END - 2000)) for producer in producers * 15)
        share = 1000 / END / cells / size
        print(f"{design}: median {waits[len(waits) // 2]:.0f}, p99 {waits[len(waits) * 99 // 100]:.0f},"
              f" {world.calls * share:.0f} calls and {world.entries * share:.1f} entries a second")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
