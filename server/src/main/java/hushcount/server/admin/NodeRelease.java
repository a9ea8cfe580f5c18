package hushcount.server.admin;

import hushcount.wire.Program;
import tools.jackson.databind.PropertyNamingStrategies;
import tools.jackson.databind.annotation.JsonNaming;

/**
 * What a node runs.
 *
 * @param newestLevel that its release can run at
 * @param folderLevel the stored format that its folder is marked with; no release without that level starts there
 */
@JsonNaming(PropertyNamingStrategies.SnakeCaseStrategy.class)
public record NodeRelease(String version, int newestLevel, int folderLevel) {
    /** This program, on a folder of its newest level. */
    public static final NodeRelease NEWEST = on(Program.LEVELS.newest());

    public static NodeRelease on(int folderLevel) {
        return new NodeRelease(Program.VERSION, Program.LEVELS.newest(), folderLevel);
    }
}
