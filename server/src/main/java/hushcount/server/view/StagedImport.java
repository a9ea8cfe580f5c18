package hushcount.server.view;

/**
 * An imported day whose archives are on their way to the counters. No reader sees it, so it has spent nothing yet, and another
 * try may take its place.
 *
 * @param version of the schedule that staged it, which tells this try from all others
 */
public record StagedImport(Day day, long version) {}
