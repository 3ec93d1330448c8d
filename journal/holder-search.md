# Seeking content from all subscribers

## Problem

A wiped keeper needed 40 files, each on one of 40 idle followers (K21). Followers fetch nothing, so content does not travel along
the rings. The keeper linked to three random subscribers at intervals that doubled to 32 s, with replacement, and one file was still
missing after 395 s.

## Options

- *Link to everyone at once.* When an author dies in the middle of an upload, every keeper lacks the same tree. At 1,000 keepers that
  is a million handshakes, for an everyday event. Not built.
- *Flood a query through the rings.* It needs a new message, duplicate suppression and a reply path, for a rare case. Not built.
- *A pass over all subscribers in random order, in 30 s.* Built. Two passes fit into 90 s, which covers a tree that goes missing, or a
  partition that heals, just after its holder was tried.

All running keepers seek the same trees and pass on what they find. So with R of them, each runs at 8/R of the rate, and the mesh as a
whole still tries each subscriber about eight times in 30 s. R is estimated from how many successors the rings skip, using the worst
ring, so it errs towards searching faster. This scaling is calculated, and not measured at 1,000 peers. It is too slow if many keepers
have evicted the tree and only one seeks it.

Content that is lost for good would be sought forever, so a subscriber that offered nothing is skipped for ten minutes.

## Result

In simulated time, `TestContentOnIdleFollowersIsFound` has all 40 files after 19 to 21 s; before, it had not after 90 s.

## A full disk

A related loop (K23): a peer that could not store claims requested them again after each failure, once a second. A backoff alone would
still download the whole difference at each try. Asking the store for space would miss other write errors. The peer now keeps the
failed batch and retries that locally, and requests nothing until it is stored.
