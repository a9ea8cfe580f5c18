#!/usr/bin/env python3
"""O3322. The Java client takes its own holding of a batch for a stuck shard, and gives RETRY to most events on a healthy cluster.

Needs shared/bugs on PYTHONPATH. Trigger: stuckAfter of 120 ms, and 2,000 events a second. The control is 6.0.0's client (HUSHCOUNT_6).
Expected: under a fifth get RETRY. It cannot check on a machine so busy that verdicts take that long.
"""
from cluster import *

PROGRAM = """
import hushcount.client.*; import java.time.*; import java.util.*; import java.util.concurrent.atomic.*;
public class Steady { public static void main(String[] a) throws Exception {
  AtomicLong all = new AtomicLong(), retry = new AtomicLong();
  try (var client = HushcountClient.builder().url(a[0]).token(System.getenv("TOKEN")).stuckAfter(Duration.ofMillis(120)).connect()) {
    for (long n = 0, start = System.currentTimeMillis(); n < 50_000; ) {
      if (n >= 2 * (System.currentTimeMillis() - start)) { Thread.sleep(1); continue; }
      boolean warm = ++n > 30_000;
      client.send(List.of(new Event("e", "u" + n, Instant.parse("2026-03-06T05:00:00Z"), Map.of("track", "t", "region", "US"))))
          .thenAccept(v -> { if (warm) { all.incrementAndGet(); if (v.verdict(0).name().equals("RETRY")) retry.incrementAndGet(); } });
    } }
  System.out.println(100.0 * retry.get() / all.get()); } }
"""
java = subprocess.check_output(["bash", "-c", f". {HOME}/bin/find-jdk; echo $JAVA_HOME/bin/java"], text=True).strip()
with Cluster(3) as c:
    (c.root / "Steady.java").write_text(PROGRAM)
    jar = f"{os.environ['HUSHCOUNT_6'] if CONTROL else HOME}/client/target/hushcount-client.jar"
    share = float(subprocess.check_output([java, "-Xmx400m", "-cp", jar, c.root / "Steady.java", "http://" + c.address("n1")],
                                          env=os.environ | {"TOKEN": c.tokens["ingest"]}))
    verdict(share > 20, f"{share:.1f}% of the events got RETRY")
