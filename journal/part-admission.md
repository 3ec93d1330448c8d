# A part is bound to a source only when that has room

## The problem

Among equally slow links, footage moved at half of the link's rate, where release 0.2.0 had 81%. In a trace of `home-keepers --scale 0.2`, every keeper kept one or two
requests open at each source. A part took a median of 18 s from its first copy to its twelfth, where five hops need 5 s. The author had seven open replies, and one in six requests was canceled.
A request waited in one source's queue while another source idled, and the part that it named was no longer rare when it was sent.
