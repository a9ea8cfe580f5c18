import hushcount.client.*; import hushcount.wire.*;
import java.io.*; import java.net.*; import java.net.http.*; import java.nio.*; import java.nio.charset.StandardCharsets; import java.time.*; import java.util.*;
import java.util.concurrent.*; import java.util.concurrent.atomic.*; import java.util.regex.*;
/** Load URLS RATE LISTENERS TRACKS LATENESS EARLY OUT. Records every try as 10 ints. Reads "clock LO HI" and "stop" from its input. */
public class Load {
    static volatile int rate; static int listeners, tracks, lateness, early; static volatile int lo, hi; static volatile boolean stop; static long t0 = System.currentTimeMillis();
    static final int MOST = 40_000_000; static int[] times = new int[MOST]; static byte[] state = new byte[MOST]; // 1: a try was left open, 2: acknowledged
    static AtomicInteger next = new AtomicInteger(), flying = new AtomicInteger(), queued = new AtomicInteger(); static Queue<int[]> again = new ConcurrentLinkedQueue<>();
    static OutputStream out; static List<HushcountClient> cs = new ArrayList<>(); static List<URI> urls; static HttpClient http = HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).proxy(HttpClient.Builder.NO_PROXY).build();
    static String[] REG = {"US", "DE", "BR"};
    static long mix(long z) { z *= 0x9E3779B97F4A7C15L; z = (z ^ z >>> 30) * 0xBF58476D1CE4E5B9L; z = (z ^ z >>> 27) * 0x94D049BB133111EBL; return z ^ z >>> 31; }
    static double u(long z) { return (mix(z) >>> 11) / (double) (1L << 53); }
    static int user(int i) { double x = u(4L * i + 1); return (int) (listeners * x * x * x); }
    static int track(int i) { double x = u(4L * i + 2); return (int) (tracks * x * x * x * x); }
    static int save(int i) { return u(4L * i + 3) < .2 ? 1 : 0; }
    static int ms() { return (int) (System.currentTimeMillis() - t0); }
    static void set(EventBuffer b, int c, String s) { byte[] x = s.getBytes(StandardCharsets.UTF_8); b.set(c, x, 0, x.length); }
    static void done(int[] ids, int k, int sent, int before, int[] v, int[] m) {
        var b = ByteBuffer.allocate(40 * ids.length).order(ByteOrder.LITTLE_ENDIAN); int now = ms(), after = hi, n = 0; int[] redo = new int[ids.length];
        synchronized (Load.class) {
            for (int j = 0; j < ids.length; j++) { int i = ids[j]; b.putInt(i).putInt(user(i)).putInt(track(i) * 2 + save(i)).putInt(times[i]).putInt(sent).putInt(now).putInt(before).putInt(after).putInt(m[j]).putInt(v[j] + 256 * k);
                if (v[j] == 0) { redo[n++] = i; state[i] |= 1; } else if (v[j] <= 2) state[i] |= 2; }
            try { out.write(b.array()); } catch (IOException e) { throw new UncheckedIOException(e); }
        }
        if (n > 0) { queued.addAndGet(n); again.add(Arrays.copyOf(redo, n)); }
        flying.addAndGet(-ids.length);
    }
    static final Pattern RESULT = Pattern.compile("\"status\": ?\"(\\w+)\"(?:, ?\"(?:minute|reason)\": ?\"([^\"]*))?");
    static void send(int[] ids, int k) throws Exception {
        int sent = ms(), before = lo; int[] v = new int[ids.length], m = new int[ids.length]; flying.addAndGet(ids.length); var r = ThreadLocalRandom.current();
        if (k == 3) {
            var s = new StringBuilder("event_id,user,time,track,region,type\n");
            for (int i : ids) s.append("e" + i + ",u" + user(i) + "," + Instant.ofEpochSecond(times[i]) + ",t" + track(i) + "," + REG[user(i) % 3] + (save(i) == 1 ? ",save\n" : ",play\n"));
            http.sendAsync(HttpRequest.newBuilder(urls.get(r.nextInt(urls.size())).resolve("/v1/events")).header("Authorization", "Bearer " + System.getenv("HUSHCOUNT_TOKEN")).header("Content-Type", "text/csv")
                .timeout(Duration.ofMillis(r.nextInt(12) == 0 ? 30 : 14000)).POST(HttpRequest.BodyPublishers.ofString(s.toString())).build(), HttpResponse.BodyHandlers.ofString()).orTimeout(20, TimeUnit.SECONDS).whenComplete((a, e) -> {
                if (e == null && a.body().contains("\"results\"")) { var x = RESULT.matcher(a.body()); int j = 0;
                    for (; x.find(); j++) { v[j] = List.of("retry", "counted", "duplicate", "late", "early", "capped", "", "", "invalid").indexOf(x.group(1));
                        if (v[j] == 5) v[j] = x.group(2).contains("per_key") ? 6 : x.group(2).contains("per_hour") ? 7 : 5; if (v[j] == 1 || v[j] == 2) m[j] = (int) (Instant.parse(x.group(2)).getEpochSecond() / 60); }
                    if (j != ids.length || a.statusCode() != (Arrays.stream(v).anyMatch(w -> w == 0) ? 503 : Arrays.stream(v).allMatch(w -> w <= 2) ? 200 : 207)) System.out.println("BAD ING1 " + a.statusCode() + " " + j + " of " + ids.length);
                } else if (e == null && a.statusCode() != 503 && a.statusCode() != 429) System.out.println("BAD code " + a.statusCode() + a.body());
                done(ids, k, sent, before, v, m); });
            return;
        }
        EventBuffer b = cs.get(k).newBuffer(List.of("track", "region", "type"), ids.length); int t = b.column("track"), g = b.column("region"), y = b.column("type");
        for (int i : ids) { set(b, EventBuffer.EVENT_ID, "e" + i); set(b, EventBuffer.USER, "u" + user(i)); set(b, t, "t" + track(i)); set(b, g, REG[user(i) % 3]); set(b, y, save(i) == 1 ? "save" : "play"); b.add(times[i] * 1000L); }
        cs.get(k).send(b).whenComplete((a, e) -> {
            if (e != null) System.out.println("BAD failed " + e);
            else for (int j = 0; j < ids.length; j++) { v[j] = a.verdict(j).code(); if (a.verdict(j).acknowledged()) m[j] = (int) (a.minuteStart(j).getEpochSecond() / 60); }
            done(ids, k, sent, before, v, m); });
    }
    static boolean redo(int k) throws Exception { int[] ids = again.poll(); if (ids == null) return false; queued.addAndGet(-ids.length); send(ids, k); return true; }
    static boolean drain() throws Exception { for (long end = ms() + 150_000; ms() < end; Thread.sleep(20)) { while (redo(0)) {} if (flying.get() == 0 && again.isEmpty()) return true; } System.out.println("BAD NO_RECOVERY " + flying); return false; }
    public static void main(String[] a) throws Exception {
        urls = Arrays.stream(a[0].split(",")).map(URI::create).toList(); rate = Integer.parseInt(a[1]); listeners = Integer.parseInt(a[2]); tracks = Integer.parseInt(a[3]); lateness = Integer.parseInt(a[4]); early = Integer.parseInt(a[5]);
        out = new BufferedOutputStream(new FileOutputStream(a[6]), 1 << 20);
        for (int k = 0; k < 3; k++) { var b = HushcountClient.builder().urls(urls).token(System.getenv("HUSHCOUNT_TOKEN")); cs.add((k == 1 ? b.deadline(Duration.ofMillis(1500)) : k == 2 ? b.stuckAfter(Duration.ofSeconds(1)) : b).connect()); }
        Thread.ofPlatform().daemon().start(() -> { var in = new Scanner(System.in); while (in.hasNext()) { String word = in.next(); if (word.equals("stop")) stop = true; else if (word.equals("rate")) rate = in.nextInt(); else { lo = in.nextInt(); hi = in.nextInt(); System.out.println("set"); } } System.exit(3); });
        System.out.println("ready " + t0); while (lo == 0) Thread.sleep(10); var r = new Random(1);
        while (!stop) { int began = ms(), B = rate / 25;
            for (int k = 0; k < 6 && redo(r.nextInt(4)); k++) {}
            if (flying.get() + queued.get() < 12 * rate && next.get() + B < MOST) { int n = next.getAndAdd(B); var ids = new LinkedHashSet<Integer>();
                for (int i = n; i < n + B; i++) { double x = r.nextDouble(); times[i] = x < .9 ? lo - r.nextInt(5) : x < .97 ? lo - r.nextInt(lateness * 11 / 10) : lo + r.nextInt(early + 1); ids.add(i); }
                for (int k = 0; k < B / 12 && n > 0; k++) ids.add(n - 1 - (int) (Math.pow(r.nextDouble(), 3) * n));
                send(ids.stream().mapToInt(x -> x).toArray(), new int[] {0, 0, 0, 1, 1, 2, 2, 3}[r.nextInt(8)]); }
            Thread.sleep(Math.max(5, began + 40 - ms())); }
        if (drain()) { Thread.sleep(Long.getLong("rest", 9000)); int[] ids = java.util.stream.IntStream.range(0, next.get()).filter(i -> state[i] == 1 || mix(i) % 10 == 0).toArray();
            for (int k = 0; k < ids.length; k += 2000) send(Arrays.copyOfRange(ids, k, Math.min(ids.length, k + 2000)), 0);
            drain(); }
        synchronized (Load.class) { out.close(); System.out.println("done " + next); Runtime.getRuntime().halt(0); }
    }
}
