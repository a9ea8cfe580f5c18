package hushcount.bench.interfaces;

import hushcount.bench.Figures;
import java.io.IOException;
import java.util.Arrays;

/** Times cases, printing a line for each and keeping its median among the figures. */
final class Stopwatch {
    interface Case {
        void run() throws IOException, InterruptedException;
    }

    private final Figures figures = new Figures();

    Stopwatch() {
        System.out.printf("%-46s %6s %10s %10s %10s%n", "case", "runs", "first ms", "median ms", "p99 ms");
    }

    /** The first run, which meets cold code, is shown apart and left out of the percentiles. */
    void time(String name, int runs, Case work) throws IOException, InterruptedException {
        double[] millis = new double[runs + 1];
        for (int run = 0; run <= runs; run++) {
            long start = System.nanoTime();
            work.run();
            millis[run] = (System.nanoTime() - start) / 1e6;
        }
        Arrays.sort(millis, 1, runs + 1);
        double median = millis[Math.ceilDiv(runs, 2)];
        System.out.printf(
                "%-46s %6d %10.1f %10.1f %10.1f%n",
                name, runs, millis[0], median, millis[Math.ceilDiv(runs * 99, 100)]);
        figures.put(name + "_ms", median);
    }

    void print() {
        figures.print();
    }
}
