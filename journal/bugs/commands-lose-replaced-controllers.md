# Commands lost the controllers once all had been replaced

An independent test replaced every controller as the manual says. `status`, `backup` and `tablet list` then failed for good through any cache server or storage node that had not restarted. By the code, a linked server could not join through one either.

Those nodes follow the controllers themselves, but `NodeHost` told others the list from their start. It now gives the one that the process goes by, with the configured addresses last.

It costs nothing. The test is `NodeHostTest.itTellsOfTheControllersThatItHasLearnedOfSinceItsStart`.
