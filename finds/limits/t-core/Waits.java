import hushcount.client.*; import java.net.URI; import java.nio.charset.StandardCharsets; import java.util.*;
/** Waits URLS: nine clients send 30 events every 200 ms each. Prints "client sentMillis waitMillis" for every batch. */
public class Waits {
    static void set(EventBuffer b, int column, String text) { byte[] x = text.getBytes(StandardCharsets.UTF_8); b.set(column, x, 0, x.length); }
    public static void main(String[] a) throws Exception {
        var clients = new ArrayList<HushcountClient>();
        for (int k = 0; k < 9; k++) clients.add(HushcountClient.builder().urls(Arrays.stream(a[0].split(",")).map(URI::create).toList()).token(System.getenv("HUSHCOUNT_TOKEN")).connect());
        for (long n = 0; ; Thread.sleep(200)) for (int k = 0; k < clients.size(); k++) {
            EventBuffer b = clients.get(k).newBuffer(List.of("track", "region"), 30); int client = k; long sent = System.currentTimeMillis();
            for (int i = 0; i < 30; i++, n++) { set(b, EventBuffer.EVENT_ID, "e" + n); set(b, EventBuffer.USER, "u" + n); set(b, b.column("track"), "trk"); set(b, b.column("region"), "US"); b.add(Long.parseLong(a[1])); }
            clients.get(k).send(b).whenComplete((v, e) -> System.out.println(client + " " + sent + " " + (e == null ? System.currentTimeMillis() - sent : 999_000)));
        }
    }
}
