package hushcount.server.http;

import hushcount.server.admin.DayBackups;
import java.io.IOException;
import java.util.List;
import org.eclipse.jetty.http.HttpFields;

/** The files of {@code hushcount admin backup} and {@code restore}. */
record BackupEndpoints(DayBackups backups) {
    private static final int MOST_MEBIBYTES = 64 << 10;

    List<Route> routes() {
        return List.of(
                Route.get(
                        "/v1/backups",
                        RequestClass.OPERATE,
                        exchange -> exchange.reply().json(backups.contents())),
                Route.get("/v1/backups/{file}", RequestClass.OPERATE, this::export),
                Route.post("/v1/backups/{file}", RequestClass.OPERATE, this::restore));
    }

    private void export(Exchange exchange) throws IOException {
        exchange.reply().requireChunks();
        backups.export(exchange.segment(), exchange.reply().start(200, "application/octet-stream"));
    }

    private void restore(Exchange exchange) throws IOException, InterruptedException {
        HttpFields headers = exchange.request().getHeaders();
        DayBackups.Upload upload = new DayBackups.Upload(
                exchange.segment(),
                headers.get(DayBackups.KEY_HEADER),
                exchange.token(),
                Boolean.parseBoolean(headers.get(DayBackups.KEEP_TOKEN_HEADER)),
                Boolean.parseBoolean(headers.get(DayBackups.IN_STORE_HEADER)),
                Boolean.parseBoolean(headers.get(DayBackups.DAY_NAMED_HEADER)),
                headers.get(DayBackups.IMPORT_HEADER));
        exchange.reply().json(backups.restore(upload, exchange.body(MOST_MEBIBYTES, 0), exchange::reserve));
    }
}
