# A flood of refusals
