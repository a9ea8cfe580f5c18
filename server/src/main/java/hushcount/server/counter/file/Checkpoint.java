package hushcount.server.counter.file;

import java.util.List;

/**
 * What a log lacks of some published minutes.
 *
 * @param keys those first seen in these minutes
 * @param sections the minutes' runs, listings and candidates, in order
 */
public record Checkpoint(Section keys, List<Section> sections, Commit commit) {}
