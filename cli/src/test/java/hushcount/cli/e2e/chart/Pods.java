package hushcount.cli.e2e.chart;

import hushcount.cli.e2e.Cli;
import hushcount.server.store.Directories;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import tools.jackson.databind.JsonNode;

/**
 * Runs the pods of rendered manifests as processes. Each gets an address of its own on loopback, a folder for each volume, and
 * its arguments and variables as Kubernetes would expand them. Names resolve through a file that only these processes read.
 */
final class Pods implements AutoCloseable {
    private final Path work;
    private final Map<String, Map<String, String>> secrets;
    /** Of this process alone, since every pod has the same ports. */
    private final String network = "127.%d.%d."
            .formatted(
                    1 + ProcessHandle.current().pid() / 256 % 250,
                    ProcessHandle.current().pid() % 256);

    private final List<String> known;
    private final Map<String, Cli.Run> running = new TreeMap<>();

    /** @param hostsByPod every name that is ever to resolve */
    Pods(Path work, Map<String, Map<String, String>> secrets, SequencedMap<String, String> hostsByPod)
            throws IOException {
        this.work = work;
        this.secrets = secrets;
        known = List.copyOf(hostsByPod.keySet());
        Files.write(
                work.resolve("hosts"),
                known.stream()
                        .map(pod -> addressOf(pod) + " " + hostsByPod.get(pod))
                        .toList());
    }

    String addressOf(String pod) {
        return network + (known.indexOf(pod) + 1);
    }

    /** For a command that runs inside the cluster's network. */
    Cli cli() {
        return Cli.in(work).with("HUSHCOUNT_JAVA_OPTS", "-Djdk.net.hosts.file=" + work.resolve("hosts"));
    }

    /** Starts and stops pods until they are those of the manifests' StatefulSets and Deployments. */
    void apply(List<JsonNode> manifests) throws IOException {
        Map<String, JsonNode> wanted = new TreeMap<>();
        manifests.forEach(manifest -> IntStream.range(
                        0, manifest.at("/spec/replicas").asInt(0))
                .forEach(ordinal -> wanted.put(manifest.at("/metadata/name").asString() + "-" + ordinal, manifest)));
        List.copyOf(running.keySet()).stream()
                .filter(pod -> !wanted.containsKey(pod))
                .forEach(pod -> running.remove(pod).close());
        for (Map.Entry<String, JsonNode> pod : wanted.entrySet()) {
            if (!running.containsKey(pod.getKey())) {
                start(pod.getKey(), pod.getValue());
            }
        }
    }

    void loseWithVolumes(String pod) throws IOException {
        running.remove(pod).process().destroyForcibly().onExit().join();
        Directories.deleteTree(work.resolve(pod));
    }

    Cli.Run start(String pod, JsonNode manifest) throws IOException {
        JsonNode spec = manifest.at("/spec/template/spec");
        JsonNode container = spec.at("/containers/0");
        Map<String, String> substitutes = new HashMap<>(Map.of("0.0.0.0", addressOf(pod)));
        for (JsonNode mount : container.required("volumeMounts")) {
            substitutes.put(
                    mount.required("mountPath").asString(),
                    volume(pod, mount.required("name"), spec).toString());
        }
        Cli cli = cli();
        for (JsonNode variable : container.required("env")) {
            String name = variable.required("name").asString();
            String value = substitute(valueOf(variable, pod), substitutes);
            substitutes.put("$(" + name + ")", value);
            cli = cli.with(
                    name,
                    name.equals("HUSHCOUNT_JAVA_OPTS")
                            ? String.join(" ", value, cli.environment().get(name), Cli.SMALL_NODE)
                            : value);
        }
        running.put(
                pod,
                cli.start(container
                        .required("args")
                        .valueStream()
                        .map(word -> substitute(word.asString(), substitutes))
                        .toArray()));
        return running.get(pod);
    }

    @Override
    public void close() {
        running.values().forEach(pod -> pod.process().destroyForcibly().onExit().join());
    }

    private Path volume(String pod, JsonNode name, JsonNode spec) throws IOException {
        Path folder = Files.createDirectories(work.resolve(pod).resolve(name.asString()));
        for (JsonNode volume : spec.required("volumes")) {
            JsonNode source = volume.path("secret");
            if (volume.required("name").equals(name) && !source.isMissingNode()) {
                Map<String, String> secret =
                        secrets.get(source.required("secretName").asString());
                Map<String, String> paths = source.has("items")
                        ? source.get("items")
                                .valueStream()
                                .collect(Collectors.toMap(
                                        item -> item.required("key").asString(),
                                        item -> item.required("path").asString()))
                        : secret.keySet().stream().collect(Collectors.toMap(key -> key, key -> key));
                for (Map.Entry<String, String> item : paths.entrySet()) {
                    if (secret.containsKey(item.getKey())
                            || !source.path("optional").asBoolean(false)) {
                        Files.writeString(folder.resolve(item.getValue()), secret.get(item.getKey()));
                    }
                }
            }
        }
        return folder;
    }

    private String valueOf(JsonNode variable, String pod) {
        JsonNode secret = variable.at("/valueFrom/secretKeyRef");
        if (!secret.isMissingNode()) {
            return secrets.get(secret.required("name").asString())
                    .get(secret.required("key").asString());
        }
        return variable.at("/valueFrom/fieldRef/fieldPath").asString("").equals("metadata.name")
                ? pod
                : variable.required("value").asString();
    }

    private static String substitute(String text, Map<String, String> substitutes) {
        return Pattern.compile(substitutes.keySet().stream().map(Pattern::quote).collect(Collectors.joining("|")))
                .matcher(text)
                .replaceAll(found -> Matcher.quoteReplacement(substitutes.get(found.group())));
    }
}
