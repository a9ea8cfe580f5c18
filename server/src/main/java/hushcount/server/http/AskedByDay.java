package hushcount.server.http;

import hushcount.server.store.AtomicFile;
import hushcount.server.store.FileFormat;
import hushcount.wire.ByteReader;
import hushcount.wire.ByteWriter;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicBoolean;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What readers have asked of each day on this node. A day outlives many restarts, so the sums are kept in a file. */
final class AskedByDay {
    private static final Logger LOG = LoggerFactory.getLogger(AskedByDay.class);
    private static final FileFormat FORMAT = new FileFormat("HCAD", 1);

    private final Map<String, Map<Integer, Double>> sumsByAccount = new ConcurrentHashMap<>();
    private final AtomicBoolean hasChanged = new AtomicBoolean();

    /** A damaged file is no reason to stay down, so its sums then start afresh. */
    static AskedByDay readFrom(Path file) {
        AskedByDay asked = new AskedByDay();
        try {
            for (ByteReader in = new ByteReader(AtomicFile.read(file, FORMAT)); in.hasRemaining(); ) {
                Map<Integer, Double> sums = asked.sumsOf(in.readString());
                for (int left = in.readCount(); left > 0; left--) {
                    sums.put(in.readVarint(), Double.longBitsToDouble(in.readLong()));
                }
            }
        } catch (NoSuchFileException e) {
            // Nobody has looked a key up here yet.
        } catch (IOException e) {
            LOG.warn("The sums of look-ups start afresh: {}", e.getMessage());
        }
        return asked;
    }

    /** Writes nothing if no sum has changed. */
    synchronized void saveTo(Path file) {
        if (!hasChanged.getAndSet(false)) {
            return;
        }
        ByteWriter out = new ByteWriter();
        sumsByAccount.forEach((account, changing) -> {
            Map<Integer, Double> sums = Map.copyOf(changing);
            out.writeString(account).writeVarint(sums.size());
            sums.forEach((day, sum) -> out.writeVarint(day).writeLong(Double.doubleToLongBits(sum)));
        });
        try {
            AtomicFile.write(file, FORMAT, out.toByteArray());
        } catch (IOException e) {
            hasChanged.set(true);
            LOG.info("The sums of look-ups are not saved yet: {}", e.toString());
        }
    }

    double largestOf(String account, List<Integer> days) {
        Map<Integer, Double> sums = sumsOf(account);
        return days.stream()
                .mapToDouble(day -> sums.getOrDefault(day, 0.0))
                .max()
                .orElse(0);
    }

    void add(String account, List<Integer> days, double amount) {
        Map<Integer, Double> sums = sumsOf(account);
        for (int day : days) {
            sums.merge(day, amount, Double::sum);
            hasChanged.set(true);
        }
    }

    private Map<Integer, Double> sumsOf(String account) {
        return sumsByAccount.computeIfAbsent(account, _ -> new ConcurrentHashMap<>());
    }
}
