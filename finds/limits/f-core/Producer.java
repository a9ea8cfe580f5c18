import hushcount.client.*; import java.net.URI; import java.time.*; import java.util.*; import java.util.concurrent.*;
/** Reads lines "TAG COUNT TIME SECONDS", sends those events, and prints each one's verdict code. It is idle in between. */
public class Producer {
    public static void main(String[] a) throws Exception {
        var client = HushcountClient.builder().urls(Arrays.stream(a[0].split(",")).map(URI::create).toList()).token(System.getenv("HUSHCOUNT_TOKEN")).connect();
        System.out.println("ready");
        for (var in = new Scanner(System.in); in.hasNext(); ) {
            String tag = in.next(); int n = in.nextInt(); var at = Instant.parse(in.next()); int wait = in.nextInt(); var events = new ArrayList<Event>();
            for (int i = 0; i < n; i++) events.add(new Event(tag + i, tag + i, at, Map.of("track", "trk", "region", "US")));
            try { var v = client.send(events).get(wait, TimeUnit.SECONDS); int ok = 0; for (int i = 0; i < n; i++) if (v.verdict(i).acknowledged()) ok++; System.out.println(ok); }
            catch (Exception e) { System.err.println(e); System.out.println(-1); }
        }
        Runtime.getRuntime().halt(0);
    }
}
