package hushcount.cli.admin;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import hushcount.server.bucket.Bucket;
import java.io.IOException;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;

class BucketFilesTest {
    private static final List<String> OBJECTS =
            List.of("dt=1/a.parquet", "dt=1/a.parquet.crc", "dt=1/old/a.parquet", "dt=2/b.parquet", "dt=2/bxparquet");

    @Test
    void aStarStandsForAPartOfOneName() throws IOException {
        assertThat(find("dt=*/*.parquet")).containsExactly("dt=1/a.parquet", "dt=2/b.parquet");
        assertThat(find("dt=1/a.parquet")).containsExactly("dt=1/a.parquet");
        assertThatThrownBy(() -> find("dt=3/*")).hasMessageContaining("no object matches");
    }

    private static List<String> find(String pattern) throws IOException {
        Bucket onlyLists = (Bucket) Proxy.newProxyInstance(
                Bucket.class.getClassLoader(), new Class<?>[] {Bucket.class}, (_, _, prefix) -> {
                    TreeMap<String, Long> sizes = new TreeMap<>();
                    OBJECTS.stream()
                            .filter(name -> name.startsWith((String) prefix[0]))
                            .forEach(name -> sizes.put(name, 1L));
                    return sizes;
                });
        return BucketFiles.find("s3://plays/" + pattern + "?region=eu-west-1", _ -> onlyLists)
                .names();
    }
}
