# Concurrent objects and mixed types

## Problem

Merging two concurrently written addresses leaf by leaf displays an address that nobody wrote. Yet edits by dotted name
have to merge.

## Options

A whole-object write adds a marker, and its leaves share the marker's dot. One marker is displayed, and the leaves with
another marker's dot are hidden. The open question was what the hidden object's conflict value contains.

1. **Only its own leaves.** If two sites import the same record there is no conflict, as the values are equal. A later
   edit of `address.flat` removes that leaf from both objects and appears only in the displayed one, so a conflict
   arises from a write that was concurrent with nothing.
2. **Its own leaves and all dotted edits** (chosen): what would be displayed had it won. Equal objects stay equal.

## A bug that the specification found

"Hide every entry with the losing dot" was wrong. An object that replaces a map with a counter in it writes the counter's
floor under the same dot. If that object lost and the counter had a concurrent increment, the floor was hidden and the
removed increments came back: 27 instead of 14. One of 300 random histories showed it after convergence, and none of
1,000 that were checked only step by step. Floors are now never hidden.

## Mixed types

A write resolves the conflicts that it observed, but no single update can replace a set by the same set. So an edit of
the displayed set or counter removes the other types that it observed. An edit of a type that is present but not
displayed is accepted and removes nothing, so a client that keeps incrementing cannot delete a displayed set.
