# Name search

## Problem

An application stored a folded name and a Soundex code beside each name. Smith, renamed to Jones in one site and to Smyth in another, then displayed Smyth with the code of Jones.
An index is a function of the merged record, so it cannot drift like that.

## Where the function is named

A member of its own in the definition would have changed stored definitions, conditions, groupings and the wire protocol. As the last segment of a path, it changes none of them, and a hidden field hides its functions.
The version is part of the name. An unversioned name for the latest version was rejected: a repeated definition would rebuild the index after an upgrade.
`TextFunctionsTest` pins a digest of 20,000 results, so that an upgrade of the JDK or of Commons Codec cannot change stored terms unnoticed.

Folding uses the JDK's Unicode normalization and a table of nine letters. Lucene's and ICU's would add several megabytes for that table.

## Finding a name with a typo

Among a million synthetic patients, with the right birth date and one random insertion, deletion, substitution or swap:

| Option | Found, of 30,000 | p99 |
| --- | --- | --- |
| Double Metaphone code and birth date | 38% | Not timed |
| **Birth date, then the edit distance of the folded name** | 100% | 4.0 to 7.4 ms |
| Trigrams | Not built: about eight postings per name, and a ranking across partitions | |

The distance is tested on the posting, so only matches are read. By arithmetic, 400 million patients have 12,000 postings per birth date, or 7 ms of CPU time at the measured 0.6 µs for a simple filter.

## A library's mistake

The first version used `DamerauLevenshteinDistance` of Commons Text 1.15.0. An independent tester found that it treats equal characters outside ASCII as different, so no Cyrillic name was similar to any other.
The tests and the benchmark had only names that fold to ASCII. `EditDistance` now compares code points, and a test compares it with the full matrix over characters of one to four bytes.
