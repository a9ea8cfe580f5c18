package hushcount.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;
import org.commonmark.ext.heading.anchor.IdGenerator;
import org.commonmark.node.Heading;
import org.commonmark.node.Image;
import org.commonmark.node.Link;
import org.commonmark.node.Node;
import org.commonmark.parser.Parser;
import org.commonmark.renderer.text.TextContentRenderer;
import org.junit.jupiter.api.Test;

class ManualLinksTest {
    private static final Path ROOT = Path.of("..");

    @Test
    void everyRelativeLinkAndAnchorResolves() throws IOException {
        List<Path> pages = new ArrayList<>(List.of(ROOT.resolve("README.md"), ROOT.resolve("CHANGELOG.md")));
        Stream.of("bench", "bench/faults", "generator", "simulation")
                .forEach(folder -> pages.add(ROOT.resolve(folder).resolve("README.md")));
        try (Stream<Path> files = Files.walk(ROOT.resolve("docs"))) {
            files.filter(ManualLinksTest::isMarkdown).forEach(pages::add);
        }

        List<String> sound = new ArrayList<>();
        List<String> broken = new ArrayList<>();
        for (Path page : pages) {
            for (URI link : relativeLinks(page)) {
                (resolves(page, link) ? sound : broken).add(ROOT.relativize(page) + ": " + link);
            }
        }

        assertThat(broken).as("broken links").isEmpty();
        assertThat(sound).isNotEmpty();
    }

    private static boolean resolves(Path page, URI link) throws IOException {
        Path target = link.getPath().isEmpty() ? page : page.resolveSibling(link.getPath());
        return Files.exists(target)
                && (link.getFragment() == null
                        || !isMarkdown(target)
                        || anchors(target).contains(link.getFragment()));
    }

    private static List<URI> relativeLinks(Path page) throws IOException {
        return nodes(page)
                .flatMap(node -> switch (node) {
                    case Link link -> Stream.of(link.getDestination());
                    case Image image -> Stream.of(image.getDestination());
                    default -> Stream.<String>empty();
                })
                .map(URI::create)
                .filter(link -> !link.isAbsolute())
                .toList();
    }

    private static List<String> anchors(Path page) throws IOException {
        TextContentRenderer text = TextContentRenderer.builder().build();
        IdGenerator ids = IdGenerator.builder().build();
        return nodes(page)
                .filter(Heading.class::isInstance)
                .map(heading -> ids.generateId(text.render(heading).strip()))
                .toList();
    }

    private static Stream<Node> nodes(Path page) throws IOException {
        return descendants(Parser.builder().build().parse(Files.readString(page)));
    }

    private static Stream<Node> descendants(Node parent) {
        return Stream.iterate(parent.getFirstChild(), Objects::nonNull, Node::getNext)
                .flatMap(child -> Stream.concat(Stream.of(child), descendants(child)));
    }

    private static boolean isMarkdown(Path file) {
        return file.toString().endsWith(".md");
    }
}
