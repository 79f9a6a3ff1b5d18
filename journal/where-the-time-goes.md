# Where the time goes

## The question for many machines

One machine runs about 60 mounts. Where does a cycle's time go with 2,000, when the metadata log, etcd and the store are on other machines?
