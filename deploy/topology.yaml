# Input of `tierstore init`. docs/configuration.md lists every key.
name: bookings
data_directory: /var/lib/tierstore
# With several disks (docs/disks.md):
# block_directories: [/mnt/disks/0/tierstore, /mnt/disks/1/tierstore]
settings:
  memory_limit: 16GiB
  disk_cache: 100GiB
# Exactly three sites. The first three nodes of each run the metadata service.
sites:
  - nodes:
      - host: 10.0.0.1
      - host: 10.0.0.2
      - host: 10.0.0.3
  - nodes:
      - host: 10.1.0.1
      - host: 10.1.0.2
      - host: 10.1.0.3
  - nodes:
      - host: 10.2.0.1
      - host: 10.2.0.2
      - host: 10.2.0.3
