# Trimming a flat profile
