# A starved machine should cost time, not reads
