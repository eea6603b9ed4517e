package io.curie.records;

import java.util.List;

/**
 * A change of one record's postings in one index.
 *
 * @param position that of the change feed
 * @param postings the removals and additions, also of the entries of {@link OverflowValues}
 */
record TermChange(long position, List<Posting> postings) {}
