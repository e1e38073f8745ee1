package transport

// Method identifies a handler. This file is the only table of method numbers, and its test
// refuses a duplicate. The numbers are part of the wire protocol.
type Method uint8

// The metadata service has 1-39. Package router defines the messages, except those between replicas.
const (
	MethodReplicaMessage            Method = 1
	MethodMetadataHeartbeat         Method = 2
	MethodMetadataLookup            Method = 3
	MethodMetadataPeek              Method = 4
	MethodMetadataGetSnapshot       Method = 5
	MethodMetadataList              Method = 6
	MethodMetadataGetDirectoryTimes Method = 7
	MethodMetadataSubmit            Method = 8
	MethodMetadataScan              Method = 9
	MethodMetadataEndScan           Method = 10
	MethodMetadataScanInline        Method = 11
	MethodMetadataGetUsage          Method = 12
	MethodMetadataPropose           Method = 13
	MethodMetadataRenew             Method = 14
	MethodMetadataWatch             Method = 15
	MethodMetadataGetHolders        Method = 16
	MethodMetadataQueryExtents      Method = 17
	MethodMetadataAwaitOutcome      Method = 18
	MethodMetadataFindRemoval       Method = 19
	MethodMetadataAnnounce          Method = 20
	MethodMetadataRetainScan        Method = 21
	MethodMetadataReadEvents        Method = 31
	MethodCompressedReplicaMessage  Method = 39
)

// Storage has 40-69. Packages blockstore, cache, maintenance and storage define the messages.
const (
	MethodBlockPing               Method = 40
	MethodBlockWrite              Method = 41
	MethodBlockRead               Method = 42 // The reply is a framesReply.
	MethodBlockCheck              Method = 43
	MethodBlockGetSize            Method = 44
	MethodBlockDelete             Method = 45
	MethodBlockReplicate          Method = 46 // A writeRequest, which is answered once the block satisfies I1.
	MethodBlockReserve            Method = 47 // codec.Empty, reservationReply
	MethodCacheFetch              Method = 50
	MethodCacheInspect            Method = 51
	MethodMaintenanceStep         Method = 55 // stepRequest and stepReply, as JSON.
	MethodMaintenanceDeliver      Method = 56 // A delivery, with an empty reply.
	MethodMaintenanceListRetained Method = 57 // retainedRequest, retainedReply
	MethodMaintenanceDestageKey   Method = 58 // destageKeyRequest, destageKeyReply
	MethodStorageCheck            Method = 60
)

// The client protocol has 70-109. Each comment names the request and the reply in package clientwire.
const (
	MethodClientHello               Method = 70 // HelloRequest, HelloReply
	MethodClientRead                Method = 71 // ReadRequest, ReadReply
	MethodClientReadValue           Method = 72 // Value, DataReply
	MethodClientList                Method = 73 // object.ListRequest, object.ListPage
	MethodClientSnapshot            Method = 74 // codec.Empty, SnapshotReply
	MethodClientCommit              Method = 75 // CommitRequest, CommitReply
	MethodClientUpload              Method = 76 // UploadRequest, Segment
	MethodClientAcquireAdvisoryLock Method = 77 // AdvisoryLockRequest, AdvisoryLockReply
	MethodClientReleaseAdvisoryLock Method = 78 // AdvisoryLockRequest, codec.Empty
	MethodClientLocate              Method = 79 // Read, DataReply with Locations as JSON
	MethodClientScan                Method = 80 // ScanRequest, ScanReply
	MethodClientUsage               Method = 81 // codec.Empty, object.UsageReply
	MethodClientRenew               Method = 82 // binding.Renewal, binding.Grant
	MethodClientPollInvalidations   Method = 83 // binding.Renewal, binding.Grant
	MethodClientDirectoryTimes      Method = 84 // object.DirectoryTimesRequest, object.DirectoryTimesReply
	MethodClientReadLayout          Method = 85 // LayoutRequest, Value
	MethodClientFindFile            Method = 86 // FindFileRequest, FindFileReply
	MethodClientReadEvents          Method = 91 // object.EventRequest, object.EventPage
	MethodClientPolicies            Method = 92 // PoliciesRequest, PoliciesReply
	MethodClientPin                 Method = 93 // PinRequest, SnapshotReply
	MethodClientLoadHomes           Method = 94 // Read, LoadHomesReply
	MethodClientRetainBlocks        Method = 95 // Value, RetentionReply
)

// Administration has 110-139. Package admin declares the procedures.
const (
	MethodAdminCheckReady        Method = 110
	MethodAdminGetNodeStatus     Method = 111
	MethodAdminGetClusterStatus  Method = 112
	MethodAdminClearCaches       Method = 113
	MethodAdminMeasureRoundTrip  Method = 114
	MethodAdminSetDraining       Method = 115
	MethodAdminRemoveNode        Method = 116
	MethodAdminRevoke            Method = 117
	MethodAdminFinalizeUpgrade   Method = 118
	MethodAdminBootstrap         Method = 119
	MethodAdminConfirmRedundancy Method = 130
	MethodAdminPing              Method = 139 // The reader goroutine answers it with an empty reply.
)

// methodProbeLink carries a linkProbe, and has an empty reply.
const methodProbeLink Method = 254

// methodPiece carries a piece of a striped message.
const methodPiece Method = 255
