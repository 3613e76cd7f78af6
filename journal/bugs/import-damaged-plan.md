# A lost plan let its ID be used again, and changed inputs were handed out

**Found by** the test of the operator's tools. With a plan deleted, other files under its ID were told "committed" and added nothing, and the list of imports got 404. A flipped byte in the inputs reached a worker.

**Cause.** A missing plan always meant a free ID, though the mark and the outcome go by the ID alone. Inputs are read by range, which the object's checksum does not cover.

**Fix.** A plan is refused as damage if its ID has a mark or an outcome and no plan. The list leaves it out. A plan has a checksum for each input; those of 0.2.0 have none.

**Test.** `DamagedPlansTest`. **Cost.** One more read for a plan, and up to 12 bytes in it for each part.
