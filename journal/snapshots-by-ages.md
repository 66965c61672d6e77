# Snapshots by ages
