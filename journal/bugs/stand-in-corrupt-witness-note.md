# A witness with a corrupt note was silent for ever

**Found** by reading. With a corrupt `witnessed-N`, a process of the stand-in failed every claim of process N. That counted as silence: writes lost one of their two witnesses, and after a restart N waited without end and gave no cause.

**Fix.** A claim says whether its process has served ever since it was accepted. Such a process knows how far it has got, so the witness writes the note anew.
One that is starting may be stale, and only this witness might have known. It is refused, with the file's name.

**Test.** `WitnessTest`.
