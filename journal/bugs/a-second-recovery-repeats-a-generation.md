# A second recovery gave a tablet the generation that the first gave it

An independent test suspected it from the code. A story with nine storage nodes showed it: a tablet was given up, then the group that had taken it over, and both of its routes had the same generation. A running cache server takes only a higher one, and so would have kept asking the dead group.

**Cause.** A tablet that starts anew leapt above the generations that the remaining groups knew of. The first recovery had left its leap only in the group that was lost next.

**Fix.** The leap also grows with the next group's id. Each recovery skips a thousand ids, and every storage node stores that.
The wall clock would do too, but not if it is set back. The highest token would, but placement does not know it.

**Test.** `LostDisksStoriesTest.aTabletThatIsGivenUpTwiceGetsANewerRouteEachTime`.

**Left.** The nodes hear of the skipped ids with their next reports. At first the test passed without the fix, since the heir had passed a tablet on, and so shown its generation to others. Another try lost the controllers again before that, and still got one generation twice. A real recovery serves nothing for 13 s after that step.
