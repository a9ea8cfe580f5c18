package hushcount.server.http;

import hushcount.server.admin.Refusal;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.Map;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** The dashboard's files and the OpenAPI document, from the program's own resources. */
final class FileEndpoints {
    private static final Pattern NAME = Pattern.compile("[A-Za-z][A-Za-z0-9.-]*\\.([a-z]+)");
    private static final String DASHBOARD = "/dashboard/";
    private static final String UPLOT = "/META-INF/resources/webjars/uplot/1.6.30/dist/";
    private static final Map<String, String> MEDIA_TYPES = Map.of(
            "html", "text/html; charset=utf-8",
            "js", "text/javascript; charset=utf-8",
            "css", "text/css; charset=utf-8",
            "svg", "image/svg+xml",
            "yaml", "application/yaml");

    List<Route> routes() {
        return List.of(
                Route.get("/", null, exchange -> send(exchange, DASHBOARD, "index.html")),
                Route.get(
                        "/assets/{file}",
                        null,
                        exchange -> send(
                                exchange,
                                exchange.segment().startsWith("uPlot.") ? UPLOT : DASHBOARD,
                                exchange.segment())),
                Route.get("/v1/openapi.yaml", RequestClass.READ, exchange -> send(exchange, "/", "openapi.yaml")));
    }

    private static void send(Exchange exchange, String folder, String name) throws IOException {
        Matcher file = NAME.matcher(name);
        String mediaType = file.matches() ? MEDIA_TYPES.get(file.group(1)) : null;
        try (InputStream in = mediaType == null ? null : FileEndpoints.class.getResourceAsStream(folder + name)) {
            if (in == null || mediaType == null) {
                throw new Refusal(404, "There is no such file.");
            }
            exchange.reply()
                    .header(
                            "Content-Security-Policy",
                            "default-src 'self'; base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
                                    + " require-trusted-types-for 'script'");
            exchange.reply().whole(200, mediaType, in.readAllBytes());
        }
    }
}
